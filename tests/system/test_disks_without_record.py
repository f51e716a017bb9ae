"""The disks bring the service back though etcd has lost the record too. An old one takes an operator's word."""

import os
import shutil
import time

from lab import switch
from lab.layout import MEMBERS
from lab.single_faults import wait_steady
from lab.state import State
from support.obliging import ask
from test_power_cuts import SERVES_WITHIN_S, PowerCutTest

REVIVE = ("restore-record", "--revive", "--yes")


def note_of(status, machine):
    return (status["machines"][machine] or {}).get("note", "")


class DisksWithoutRecord(PowerCutTest):
    def wait_for_advice(self, lab, machine):
        status = lab.wait_for("the note", lambda now: "abreast restore" in note_of(now, machine), 20)
        self.assertFalse(status["serving"])
        self.assertNotIn("abreast create", note_of(status, machine))

    def wait_serving(self, lab):
        lab.wait_for("the service", lambda status: status["serving"], SERVES_WITHIN_S)

    def test_after_a_wipe_nothing_is_lost_and_connections_carry_on(self):
        lab, number = self.start_counter()
        self.assertEqual(number(), 1)
        wait_steady(lab)
        for words in ("kill all", "wipe arbiter", "restart"):
            lab.fault(words)
        self.wait_serving(lab)
        self.assertEqual(number(), 2)
        self.fail_over(lab)
        self.assertEqual(number(), 3)

    def test_plain_create_is_refused_beside_a_store_that_no_record_names(self):
        lab, _ = self.start_counter(storage=None)
        for words in ("kill all", "wipe arbiter"):
            lab.fault(words)
        for machine in "ab":
            with lab.disk(machine) as folder:
                for part in ("records", "store/promise"):
                    shutil.rmtree(folder / part)
        for words in ("wipe k", "restart"):
            lab.fault(words)
        self.assertIn("may still be on the disk of a", lab.abreast("a", "create", "--yes").stderr)

    def create_on_a_new_disk(self, third, **options):
        """Neither etcd nor that machine knows of the two others, which are waiting for it."""
        lab, number = self.start_counter(**options)
        self.assertEqual(number(), 1)
        wait_steady(lab)
        for words in ("kill all", "wipe a", "wipe arbiter"):
            lab.fault(words)
        self.boot(lab, "b", third)
        lab.wait_for("the note", lambda now: "service is down" in note_of(now, "b"), 20)
        with State.edit(lab.layout) as state:
            state.nodes["a"].silent = False
            switch.apply_cuts(state)
        self.assertIn("may still be on the disk of", lab.abreast("a", "create", "--yes").stderr)
        lab.fault("restart")
        self.assertEqual(number(), 2)

    def test_and_on_a_new_disk_beside_a_keeper(self):
        self.create_on_a_new_disk("k")

    def test_or_beside_a_spare_that_no_file_names(self):
        self.create_on_a_new_disk("c", spares=1)

    def test_after_a_rollback_the_latest_disk_serves(self):
        lab, number = self.start_counter()
        wait_steady(lab)
        lab.fault("snapshot arbiter")
        lab.kill("backup")
        self.assertEqual(number(), 1)
        time.sleep(0.5)
        for words in ("kill all", "rollback arbiter", "restart"):
            lab.fault(words)
        self.wait_serving(lab)
        self.assertEqual(number(), 2)

    def revive_the_old_backups_disk(self, *faults, before_revival=lambda lab: None):
        lab, number = self.start_counter()
        self.assertEqual(number(), 1)
        wait_steady(lab)
        before = lab.status()
        lab.kill("backup")
        self.assertEqual(number(), 2)
        lab.fault("kill all")
        before_revival(lab)
        for words in (f"wipe {before['primary']},k", *faults, "restart"):
            lab.fault(words)
        for machine in "ab":
            lab.wait_for("the note", lambda now: "abreast restore" in note_of(now, machine), 20)
        refused = lab.abreast(before["backup"], "restore-record")
        self.assertEqual(refused.returncode, 1)
        self.assertIn("--revive", refused.stderr)
        self.assert_succeeds(lab.abreast(before["backup"], *REVIVE))
        self.wait_serving(lab)
        with self.assertRaises(ConnectionError):
            number()
        self.assertEqual(ask(self.connect(lab), "next(numbers)"), 2)
        lab.wait_protected(30)
        return lab

    def test_a_disk_that_may_be_old_takes_a_revival(self):
        self.revive_the_old_backups_disk("wipe arbiter")

    def test_so_does_one_that_etcd_knows_to_be_old(self):
        self.revive_the_old_backups_disk()

    def test_a_copy_from_before_a_revival_does_not_serve_afterwards(self):
        put_back = []
        lab = self.revive_the_old_backups_disk(before_revival=lambda lab: put_back.append(self.copy_disk(lab, "b")))
        time.sleep(1)  # for the keeper to note how far the pair has come
        for words in ("kill all", "wipe a"):
            lab.fault(words)
        put_back[0]()
        self.assert_never_serves(lab)

    def test_a_revival_is_refused_where_no_machine_that_answers_has_a_checkpoint(self):
        lab, number = self.start_counter()
        self.assertEqual(number(), 1)
        wait_steady(lab)
        for words in ("kill all", "wipe b"):
            lab.fault(words)
        self.boot(lab, *MEMBERS, "b")
        self.wait_for_advice(lab, "b")
        refused = lab.abreast("b", *REVIVE)
        self.assertEqual(refused.returncode, 1)
        self.assertIn("nothing to revive", refused.stderr)
        lab.fault("restart")
        self.assertEqual(number(), 2)

    def test_a_revival_on_the_spare_finds_the_disk_of_another_seat(self):
        lab, number = self.start_counter(spares=1)
        self.assertEqual(number(), 1)
        wait_steady(lab)
        before = lab.status()
        [spare] = set("abc") - {before["primary"], before["backup"]}
        for words in ("kill all", f"wipe {before['backup']}", f"wipe {spare}", "restart"):
            lab.fault(words)
        self.wait_for_advice(lab, before["primary"])
        revival = lab.abreast(spare, *REVIVE)
        self.assert_succeeds(revival)
        self.assertRegex(revival.stdout, f"The latest of those is {before['primary']}'s: .* UTC")
        self.wait_serving(lab)
        self.assertEqual(ask(self.connect(lab), "next(numbers)"), 2)

    def test_disks_that_have_changed_places_are_revived(self):
        lab, number = self.start_counter()
        self.assertEqual(number(), 1)
        lab.fault("kill all")
        for old, new in (("a", "moved"), ("b", "a"), ("moved", "b")):
            os.rename(lab.layout.disk(old), lab.layout.disk(new))
        lab.fault("restart")
        for machine in "ab":
            self.wait_for_advice(lab, machine)
        self.assert_succeeds(lab.abreast("a", *REVIVE))
        self.wait_serving(lab)
        self.assertEqual(ask(self.connect(lab), "next(numbers)"), 2)
