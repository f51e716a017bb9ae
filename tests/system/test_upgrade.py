"""Abreast itself is upgraded one machine at a time, while clients stay connected."""

from pathlib import Path

from lab import upgrades
from lab.layout import BUILD
from test_deploy import PATIENT, DeployTest

WAIT_S = 60
# See tests/planted/next_release.patch.
NEW_FIELD = "The runtime has one more field."


class Upgrades(DeployTest):
    def setUp(self):
        super().setUp()
        self.next = self.enterContext(upgrades.next_release())

    def restart(self, lab, machine, wipe=False):
        upgrades.stop(lab, machine, WAIT_S)
        if wipe:
            lab.fault(f"wipe {machine}")
        return upgrades.start(lab, machine, WAIT_S)

    def test_three_machines_in_turn_and_then_a_deploy_takes_the_new_runtime(self):
        lab = self.start_lab(spares=1)
        before = lab.wait_warm(WAIT_S)
        with self.load_through_an_outage(lab, trickle=0):
            upgrades.install(lab, self.next)
            lab.wait_for("its word", lambda _: "Abreast next can join" in lab.output_of("a", "check"), WAIT_S)
            for machine in upgrades.in_turn(before):
                self.assertEqual(self.restart(lab, machine)["machines"][machine]["version"], "next")
            self.assertRegex(str(lab.status()["advice"]), "still runs the old .*libabreast-guest.so")
            self.assertNotIn(NEW_FIELD, lab.status()["advice"])
            self.cut_power(lab)
            lab.wait_warm(WAIT_S)
            self.wait_until_all_run(lab, self.deploy(lab, []))
            self.assertIn(NEW_FIELD, lab.wait_warm(WAIT_S)["advice"])
            self.cut_power(lab)
        upgrades.install(lab, Path(BUILD))
        lab.wait_for("a refusal", lambda _: "Install next again" in lab.abreast("a", "check").stderr, WAIT_S)

    def test_a_new_machine_is_sent_the_old_runtime_and_a_half_done_upgrade_can_be_undone(self):
        lab = self.start_lab(spares=1, keeper=True)
        spare, backup, primary = upgrades.in_turn(lab.wait_warm(WAIT_S))
        with self.load_through_an_outage(lab, trickle=0):
            upgrades.install(lab, self.next)
            self.assert_rolled_back(lab.deploy([], *PATIENT), "Restart abreast on each machine")
            self.restart(lab, spare, wipe=True)
            self.assertIn("Fetching the server's files", lab.log(spare))

            # The new machine becomes the backup of an old one, and then the primary of another.
            upgrades.install(lab, Path(BUILD))
            lab.fault(f"kill {primary}")
            lab.wait_for(
                "a pair of two releases",
                lambda now: now["protected"] and {now["primary"], now["backup"]} == {spare, backup},
                WAIT_S,
            )
            upgrades.start(lab, primary, WAIT_S)
            self.restart(lab, backup)
            upgrades.install(lab, self.next)
            self.assert_rolled_back(lab.deploy([], *PATIENT), "of another release")

            # The old release reads what the next has stored.
            upgrades.install(lab, Path(BUILD))
            lab.command("abreast", spare, "save", str(self.root / "archive"), "--even-if-stale")
            self.cut_power(lab)
            self.assertNotEqual(lab.wait_warm(WAIT_S)["machines"][spare]["version"], "next")


class Check(DeployTest):
    def test_it_does_not_vouch_for_a_service_that_it_cannot_ask(self):
        lab = self.start_lab()
        lab.fault("kill arbiter")
        self.assertRegex(lab.output_of("b", "check"), "^warning: Cannot tell whether this release can join")
        self.assertEqual(lab.abreast("b", "check", "--join").returncode, 1)

    def test_a_keeper_needs_no_route_to_the_replicas(self):
        lab = self.start_lab()
        self.assertIn("can join the running service", lab.output_of("k", "check", "--join"))
