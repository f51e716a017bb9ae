"""A load that a lone primary's network only just carries."""

import time

from support import ALONE, Load, SystemTest

CARDS = 500_000
# Spread evenly, hardly any answers share a segment. A lone primary needs 96% of its packets.
LOAD = {"cards": CARDS, "connections": 40_000, "connection_skew": 0, "rate": 68_000}
MOST_STALL_MS = 2000


class TightNetwork(SystemTest):
    cores = ALONE

    def test_a_failover_just_after_a_resync_keeps_the_bound(self):
        lab = self.start_lab(link_rtt=2, machine_pps=200_000, cards=CARDS, fill=True)
        with Load(lab, **LOAD, hw_share=0.001, patience=10, may_fail=True) as load:
            lab.fault("kill backup")
            time.sleep(1)
            lab.fault("restart")
            joined = None
            with self.known_bug(69):  # Behind such a backlog a resync only trickles.
                joined = lab.wait_protected(30)
            if joined:
                self.fail_over_and_time_it(lab, load, joined)
        self.assertEqual((load.result["wrong"], load.result["resets"]), (0, 0))

    def test_a_mute_backup_keeps_the_bound(self):
        # The pair fits, and a lone primary only once its answers merge.
        lab = self.start_lab(link_rtt=2, machine_pps=175_000, cards=CARDS, fill=True)
        backup = lab.wait_protected()["backup"]
        with Load(lab, **LOAD, hw_share=0.001, patience=10, may_fail=True) as load:
            lab.fault(f"mute {backup}")
            time.sleep(4)
            lab.fault("heal")
            stall_ms = load.finish()["longest_stall_ms"]
        self.assertEqual((load.result["wrong"], load.result["resets"]), (0, 0))
        with self.known_bug(67):
            self.assertLess(stall_ms, MOST_STALL_MS)

    def fail_over_and_time_it(self, lab, load, joined):
        """The backlog may have cost the joiner its place just before the kill. It must serve all the same."""
        lab.fault("kill primary")
        time.sleep(3)
        lab.wait_for("the takeover", lambda now: now["serving"] and now["primary"] == joined["backup"])
        stall_ms = load.finish()["longest_stall_ms"]
        with self.known_bug(69):
            self.assertLess(stall_ms, MOST_STALL_MS)
