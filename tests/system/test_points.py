"""Restore points, and `abreast rewind`."""

import json

from support import SystemTest, obliging
from support.obliging import ask


class PointsTest(SystemTest):
    cores = 2

    def points(self, lab, machine):
        return json.loads(lab.output_of(machine, "points", "--json"))["points"]

    def wait_for_point(self, lab, machine, occasion):
        """The name of the latest."""

        def names():
            return [point["point"] for point in self.points(lab, machine) if point["occasion"] == occasion]

        lab.wait_for(f"{machine}'s {occasion} point", lambda _: names(), 30)
        return names()[-1]


class Points(PointsTest):
    def test_each_replica_takes_one_before_a_deploy_and_a_restart_and_keeps_it_through_a_power_cut(self):
        lab = self.start_lab(guest=obliging.COMMAND)
        self.assertIn("no restore point", lab.output_of("a", "points"))
        self.assert_succeeds(lab.deploy(obliging.COMMAND, "--yes", "--timeout", "20"))
        deploys = {machine: self.wait_for_point(lab, machine, "deploy") for machine in "ab"}
        lab.wait_protected(30)
        lab.output_of("a", "restart", "--yes")
        primary = lab.wait_protected(30)["primary"]
        self.wait_for_point(lab, primary, "restart")
        self.wait_for_point(lab, "b" if primary == "a" else "a", "recovery")
        lab.fault("kill all")
        lab.restart(30)
        for machine, point in deploys.items():
            self.assertRegex(lab.output_of(machine, "points"), f"{point} +deploy")
        self.assertEqual(ask(self.connect(lab, 30), "1"), 1)
