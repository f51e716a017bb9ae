"""Failovers with distant clients, slow readers, shut windows and loss."""

import contextlib
import socket
import time

from lab.clients import SPARE_CARD
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT
from lab.single_faults import LASTING_S, Step, endure
from support import Download, talk
from support.faults import FaultTest

FAULTS = ("kill primary", "kill backup", "pause primary", "cut primary", "kill-guest primary")


class SlowPaths(FaultTest):
    cores = 5
    DISTANT = {"client_rtt": 40, "link_rtt": 2}

    def download_through_faults(self, lab, readers):
        """Each reader is still reading when the last fault has been undone."""
        with contextlib.ExitStack() as stack:
            downloads = [
                stack.enter_context(
                    Download(lab, card=SPARE_CARD + index, hw_before=1, hw_after=1, **reader)
                )
                for index, reader in enumerate(readers)
            ]
            for words in FAULTS:
                endure(lab, Step(words, LASTING_S))
            self.assertTrue(all(download.is_running() for download in downloads))
        self.assertGreater(lab.status()["forced_checkpoints_total"], 0)

    def test_slow_readers_far_away_stall_for_under_two_seconds(self):
        lab = self.start_lab(**self.DISTANT)
        readers = [
            {"records": 8000, "rate_kb": 250},
            {"records": 1300, "rate_kb": 40, "receive_buffer": 4096},
            {"records": 3000, "rate_kb": 200, "receive_buffer": 16384, "pause_every": 0.7},
            {"records": 6000, "rate_kb": 600, "pause_every": 0.3, "pause": 0.7},
        ]
        with self.load(lab):
            self.download_through_faults(lab, readers)

    def with_a_shut_window(self, lab):
        with lab.inside("clients"):
            connection = self.enterContext(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        connection.settimeout(2)  # the promise
        connection.connect((SERVICE_ADDRESS, SERVICE_PORT))
        talk.ask_for_download(connection, 7, 9999)
        return connection

    def test_a_shut_window_opens_during_a_failover_or_long_after_it(self):
        lab = self.start_lab(**self.DISTANT)
        during, after = self.with_a_shut_window(lab), self.with_a_shut_window(lab)
        with self.load(lab):
            for turn in range(3):
                records = range(400 * turn, 400 * (turn + 1))  # more than any buffer holds
                time.sleep(3)  # The probes of the window have backed off.
                before = lab.status()
                lab.fault("kill primary")
                # The news that this window has opened goes to the dead machine.
                talk.read_download(during, 7, records)
                lab.wait_new_epoch(before)
                lab.restart()
                talk.read_download(after, 7, records)

    def lose_one_percent(self, **options):
        """A client's own backoff after repeated losses has no bound, so neither have stalls."""
        lab = self.start_lab(client_loss=1, **options)
        reader = {"records": 2500, "rate_kb": 80, "max_stall_ms": None}
        with self.load_through_an_outage(lab, redial_share=0.1):
            self.download_through_faults(lab, [reader, reader | {"receive_buffer": 16384}])

    def test_with_loss_nothing_is_wrong_or_stuck(self):
        self.lose_one_percent()

    def test_with_loss_far_away_nothing_is_wrong_or_stuck(self):
        self.lose_one_percent(**self.DISTANT)


class SelectiveAcks(FaultTest):
    def test_blocks_pass_both_ways_through_a_failover(self):
        lab = self.start_lab(client_loss=1, client_rtt=10)

        def counted(name):
            return int(lab.run_on("clients", ["nstat", "-asz", name]).stdout.splitlines()[1].split()[1])

        with self.load_through_an_outage(lab, connections=20, rate=4000, trickle=0):
            self.fail_over(lab)
            before = counted("TcpExtTCPSackRecovery")
            time.sleep(1)
        self.assertGreater(counted("TcpExtTCPSackRecovery"), before)
        self.assertEqual(counted("TcpExtTCPSACKReneging"), 0)
        self.assertEqual(counted("TcpExtTCPSACKDiscard"), 0)
