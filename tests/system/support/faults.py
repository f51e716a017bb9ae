"""What the fault tests share: a pair whose replicas truly disagree, and listening for silence."""

import time

from lab.layout import FRONT
from lab.network import tune
from lab.single_faults import wait_steady
from support import Load, SystemTest
from support.capture import Capture

# The longest that a lease lasts, which is the arbiter's, and a little more.
LEASE_RUNS_OUT_S = 1


class FaultTest(SystemTest):
    cores = 4

    def start_lab(self, **options):
        return super().start_lab(**{"inject": "all"} | options)

    def load(self, lab, **options):
        """Checked load that keeps forcing checkpoints, and keeps opening connections."""
        usual = {"connections": 200, "rate": 2000, "hw_share": 0.01, "trickle": 20, "warm_up": 0.3}
        return Load(lab, **usual | options)

    def load_through_an_outage(self, lab, **options):
        """The same with no limit on stalls. Every request must still be answered, and rightly."""
        self._keep_clients_asking(lab)
        return self.load(lab, max_stall_ms=None, **options)

    def _keep_clients_asking(self, lab):
        # After three tries of ARP Linux would fail their dials, and nothing bounds an outage to that.
        for tries in ("mcast_solicit", "mcast_resolicit"):
            tune(lab.layout, "clients", {f"ipv4/neigh/{FRONT}/{tries}": 15})

    def make_clients_ask(self, lab):
        """They forget the service's MAC, and so ask for it."""
        self._keep_clients_asking(lab)
        # Only an entry that has a MAC goes. Linux fails the dials that wait behind any other.
        known = "nud reachable nud stale nud delay nud probe".split()
        flush = lab.run_on("clients", ["ip", "neighbor", "flush", "dev", FRONT, *known])
        # It gives up after ten rounds if the clients have asked, and been answered, in each.
        if "Flush not complete" not in flush.stdout:
            self.assert_succeeds(flush)

    def heard_by_clients(self, lab, seconds):
        """Every frame that reaches them, although they ask for the service halfway."""
        with Capture(lab, "clients", received=True) as capture:
            time.sleep(seconds / 2)
            self.make_clients_ask(lab)
            time.sleep(seconds / 2)
        return capture

    def assert_silent(self, lab, seconds=2):
        time.sleep(LEASE_RUNS_OUT_S)
        self.assertEqual(self.heard_by_clients(lab, seconds).speech()[:3], [])
        self.assertFalse(lab.status()["serving"])

    def assert_serving(self, lab):
        self.assertGreater(len(self.heard_by_clients(lab, 0.5).speech()), 100)

    def fail_over(self, lab):
        """Shows that the backup has all the state and may take over, then restarts the other."""
        wait_steady(lab)
        backup = lab.status()["backup"]
        self.assertEqual(lab.kill("primary")["primary"], backup)
        time.sleep(0.5)
        lab.restart()

    def assert_succeeds(self, result):
        self.assertEqual(result.returncode, 0, result.stderr)
