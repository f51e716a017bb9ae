"""A load that a lone primary's network only just carries."""

import time

from support import ALONE, Load, SystemTest

CARDS = 500_000
# Spread evenly, hardly any answers share a segment. A lone primary needs 96% of its packets.
LOAD = {"cards": CARDS, "connections": 40_000, "connection_skew": 0, "rate": 68_000}
MOST_STALL_MS = 2000


class TightNetwork(SystemTest):
    cores = ALONE
    usual_s = 35

    def test_a_failover_just_after_a_resync_keeps_the_bound(self):
        lab = self.start_lab(link_rtt=2, machine_pps=200_000, cards=CARDS, fill=True)
        with Load(lab, **LOAD, hw_share=0.001, patience=10, may_fail=True) as load:
            lab.fault("kill backup")
            time.sleep(1)
            with self.known_bug(69):  # The backlog may also cost the joiner its place.
                lab.restart(timeout_s=30)
                lab.kill("primary")
                time.sleep(3)
                self.assertLess(load.finish()["longest_stall_ms"], MOST_STALL_MS)
        self.assertEqual(load.result["wrong"], 0)
