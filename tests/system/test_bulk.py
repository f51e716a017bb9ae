"""Large transfers on a long and lossy path."""

from bench import bulk
from support.faults import FaultTest

BLOCKS = 96


class Bulk(FaultTest):
    storage = None

    def outlasts_a_takeover(self, transfer):
        lab = self.start_lab(guest=bulk.COMMAND, client_rtt=40, client_loss=1)

        def goes_on(blocks):
            if blocks == BLOCKS * 3 // 4:
                lab.fault("kill primary")
            return blocks < BLOCKS

        self.assertEqual(transfer(self.connect(lab, timeout_s=60), goes_on), BLOCKS)

    def test_an_upload_loses_nothing_in_a_takeover(self):
        self.outlasts_a_takeover(bulk.upload)

    def test_a_download_loses_nothing_in_a_takeover(self):
        self.outlasts_a_takeover(bulk.download)
