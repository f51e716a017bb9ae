"""A machine that starts before etcd answers waits for it, as when a whole hall gets its power back."""

import time

from lab.fleet import SMALL_PAIRS
from support.faults import FaultTest

# Longer than a command waits for etcd.
SILENCE_S = 7


class LateArbiter(FaultTest):
    storage = None

    def restart_before_the_arbiter(self, lab, machines):
        lab.fault("kill " + ",".join(machines))
        lab.fault("pause arbiter")
        lab.fault("restart")
        time.sleep(SILENCE_S)
        for machine in machines:
            self.assertIsNotNone(lab.status()["machines"][machine], lab.log(machine))
            self.assertIn("The last request to etcd failed", lab.log(machine))
        lab.fault("resume")

    def test_a_pair_comes_back_from_its_disks(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab, trickle=0):
            self.restart_before_the_arbiter(lab, ["a", "b"])
            lab.wait_protected(30)

    def test_a_fleets_spare_takes_the_next_empty_place(self):
        lab = self.start_lab(pairs=1, spares=1, cards=4096, set=list(SMALL_PAIRS))
        [spare] = lab.status()["spares"]
        self.restart_before_the_arbiter(lab, [spare])
        lab.wait_protected()
        lab.fault("kill pair1:backup")
        lab.wait_for("the spare to join", lambda now: now["protected"] and now["backup"] == spare, 30)
