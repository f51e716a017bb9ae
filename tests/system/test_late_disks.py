"""After a power cut, one machine comes back with a state that may be old, and the other is late."""

import select
import time
from concurrent.futures import ThreadPoolExecutor, wait

from lab import power
from lab.layout import MEMBERS
from lab.single_faults import wait_steady
from lab.state import State
from support import ServiceAtFault, obliging
from support.disks import break_disk, hung_disk
from support.far_arbiter import FarArbiter, WithoutWrites
from support.faults import LEASE_RUNS_OUT_S
from support.obliging import ask
from test_power_cuts import CLAIMS_WITHIN_S, SERVES_WITHIN_S, PowerCutTest

# The limits: see the README, and journal/a-cold-start-without-the-third-seat.md.
DISK_GOES_BACK_UNSEEN_S, ETCD_GOES_BACK_UNSEEN_S = 0.5, 0.75


class ForgottenClaim(PowerCutTest):
    def test_the_loaded_state_serves_though_etcd_forgets_the_record_meanwhile(self):  # bug 221
        def logs():
            return lab.log("a") + lab.log("b")

        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        wait_steady(lab)
        lab.fault("kill all")
        self.boot(lab, "a", "b", "k")
        lab.wait_for("both machines", lambda now: all(now["machines"].values()))
        relays = [WithoutWrites(lab, machine, 0) for machine in "ab"]
        self.boot(lab, *MEMBERS)
        lab.wait_for("the load", lambda _: "Loading the service" in logs(), SERVES_WITHIN_S)
        # After 2 s without etcd the loader makes way, and the other would rightly load too.
        lab.fault("pause b" if "Loading the service" in lab.log("a") else "pause a")
        lab.fault("wipe arbiter")
        for relay in relays:
            relay.loses = False
        self.assertEqual(count(), 2)
        self.assertEqual(logs().count("Loading the service"), 1)


class LateDisks(PowerCutTest):
    def boot_an_old_copy_alone(self, **options):
        """Says whether it serves. etcd and the keeper were away, and so can't tell that it is old."""
        lab, count = self.start_counter(**options)
        self.assertEqual(count(), 1)
        wait_steady(lab)
        for words in ("cut arbiter", "pause keeper"):
            lab.fault(words)
        put_back = self.copy_disk(lab, "a")
        self.assertEqual(count(), 2)
        for words in ("kill all", "heal"):
            lab.fault(words)
        put_back()
        with State.edit(lab.layout) as state:
            power.restart(state, [*MEMBERS, "a", "k"])
        try:
            lab.wait_for("the service", lambda status: status["serving"], CLAIMS_WITHIN_S)
        except ServiceAtFault:
            return lab, count, False
        return lab, count, True

    def assert_returns_with_all(self, lab, count):
        lab.fault("restart")
        lab.wait_for("the service", lambda status: status["serving"], SERVES_WITHIN_S)
        self.assertEqual(count(), 3)

    def assert_restoration_is_refused(self, lab, machine, *options):
        refusal = lab.abreast(machine, "restore-record", *options)
        self.assertEqual(refusal.returncode, 1, refusal.stdout)
        self.assertIn("The disks may lack the latest state", refusal.stderr)
        return refusal

    def wait_until_an_operator_is_asked(self, lab):
        lab.wait_for(
            "the note",
            lambda now: any("--without-silent" in (its or {}).get("note", "") for its in now["machines"].values()),
            20,
        )

    def test_the_old_copy_waits_for_the_late_machine(self):
        lab, count, serves = self.boot_an_old_copy_alone()
        self.assertFalse(serves)
        self.assert_returns_with_all(lab, count)

    def cut_power_for_good_at_the_third_seat(self, *faults, **options):
        lab, number = self.start_counter(**options)
        self.assertEqual(number(), 1)
        wait_steady(lab)
        before = lab.status()
        time.sleep(3)  # until the third seat has freed its tail
        for words in ("kill all", *faults):
            lab.fault(words)
        self.boot(lab, *MEMBERS, before["primary"], before["backup"])
        return lab, number, before

    def test_a_pair_comes_back_without_its_keeper(self):
        self.assertEqual(self.cut_power_for_good_at_the_third_seat()[1](), 2)

    def test_if_etcd_was_wiped_too_that_takes_an_operator_and_connections_carry_on(self):
        lab, number, before = self.cut_power_for_good_at_the_third_seat("wipe arbiter", spares=1)
        self.wait_until_an_operator_is_asked(lab)
        self.assert_succeeds(lab.abreast(before["primary"], "restore-record", "--without-silent"))
        self.assertEqual(number(), 2)

    def test_only_a_revival_serves_it_without_that_machine(self):
        lab, count, _ = self.boot_an_old_copy_alone()
        lab.wait_for("the advice", lambda _: "If b is gone for good" in lab.log("a"))
        self.assertIn("No answer from", self.assert_restoration_is_refused(lab, "a").stderr)
        self.assert_restoration_is_refused(lab, "a", "--without-silent")
        lab.command("abreast", "a", "restore-record", "--revive", "--yes")
        lab.wait_for("the service", lambda status: status["serving"], SERVES_WITHIN_S)
        with self.assertRaises(ConnectionError):
            count()

    def test_nor_does_an_old_copy_serve_beside_an_empty_disk_though_etcd_was_away(self):
        lab, count = self.start_counter()
        wait_steady(lab)
        lab.fault("cut arbiter")
        put_back = self.copy_disk(lab, "a")
        self.assertEqual(count(), 1)
        time.sleep(DISK_GOES_BACK_UNSEEN_S)
        for words in ("kill all", "wipe b", "heal"):
            lab.fault(words)
        put_back()
        self.assert_never_serves(lab)
        self.assert_restoration_is_refused(lab, "a", "--without-silent")
        lab.command("abreast", "a", "restore-record", "--revive", "--yes")
        lab.wait_for("the service", lambda now: now["serving"], SERVES_WITHIN_S)

    def test_no_answer_leaves_a_lone_replica_without_etcd(self):
        lab, _ = self.start_counter()
        lab.kill("b")
        client = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(client, "next(numbers)"), 1)
        lab.fault("cut arbiter")
        time.sleep(LEASE_RUNS_OUT_S)
        client.sendall(b"next(numbers)")
        self.assertFalse(select.select([client], [], [], 0.5)[0])
        lab.fault("heal")
        self.assertEqual(client.recv(100), b"2")

    def test_a_sole_disk_that_has_lost_its_last_answer_gets_it_back_from_the_keeper(self):
        lab, count = self.start_counter()
        break_disk(lab, "b")
        lab.wait_for("the keeper", lambda now: count() and now["keeper"] == "k")
        with hung_disk(lab, "a"):
            put_back = self.copy_disk(lab, "a")
        told = count()
        lab.fault("kill all")
        put_back()
        lab.fault("restart")
        self.assertEqual(count(), told + 1)

    def test_a_whole_one_serves_though_etcd_was_slow_and_the_other_had_only_just_gone(self):  # bug 998
        lab, count = self.start_counter()
        wait_steady(lab)
        FarArbiter(lab, "a", round_trip_s=0.2)
        time.sleep(1.5)
        lab.fault("kill b")
        self.assertEqual(count(), 1)
        self.assert_succeeds(lab.run_on("a", ["nft", "delete table ip far"]))  # its relay will lose power too
        for words in ("kill all", "restart"):
            lab.fault(words)
        lab.wait_for("the service", lambda now: now["serving"], SERVES_WITHIN_S)
        self.assertEqual(count(), 2)

    def leave_the_backup_behind(self, fault):
        """The primary answers alone and dies, and etcd goes back to where the backup left it."""
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        wait_steady(lab)
        before = lab.status()
        for words in ("cut arbiter", "snapshot arbiter", f"{fault} {before['backup']}", "heal"):
            lab.fault(words)
        lab.wait_new_epoch(before, SERVES_WITHIN_S)
        self.assertEqual(count(), 2)
        for words in (f"kill {before['primary']}", "rollback arbiter"):
            lab.fault(words)
        return lab, count, before["backup"]

    def assert_no_old_answer(self, lab, count, latest):
        """Whether or not those that are up can serve yet, the next answer follows the latest."""
        with ThreadPoolExecutor() as pool:
            answer = pool.submit(count)
            wait([answer], CLAIMS_WITHIN_S)
            lab.fault("restart")
            self.assertEqual(answer.result(), latest + 1)

    def test_a_disk_that_was_left_behind_does_not_serve_though_etcd_has_forgotten_that(self):
        lab, count, stale = self.leave_the_backup_behind("kill")
        self.boot(lab, stale)
        self.assert_no_old_answer(lab, count, 2)

    def test_it_waits_for_a_late_spare_that_alone_knows(self):
        lab, count = self.start_counter(spares=1)
        lab.wait_warm(30)
        wait_steady(lab)
        before = lab.status()
        for words in ("cut arbiter", "snapshot arbiter", f"kill {before['backup']}", "heal"):
            lab.fault(words)
        lab.wait_new_epoch(before, SERVES_WITHIN_S)
        self.assertEqual(count(), 1)
        lab.wait_paired(30)
        for words in ("kill all", f"wipe {before['primary']}", "rollback arbiter"):
            lab.fault(words)
        self.boot(lab, *MEMBERS, before["primary"], before["backup"])
        self.assert_no_old_answer(lab, count, 1)

    def test_also_if_the_disk_that_was_wiped_was_late_in_etcds_snapshot(self):
        lab, count = self.start_counter(spares=1, set="machine.warm_spare=false")
        wait_steady(lab)
        before = lab.status()
        stale, wiped = before["primary"], before["backup"]
        lab.fault(f"slow-disk {wiped}")
        lab.wait_for("the spare to stand in", lambda now: count() and now["keeper"], 30)
        for words in ("snapshot arbiter", "heal"):
            lab.fault(words)
        wait_steady(lab, 30)
        lab.kill(stale)
        told = count()
        lab.wait_paired(30)
        for words in ("kill all", f"wipe {wiped}", "rollback arbiter"):
            lab.fault(words)
        self.boot(lab, *MEMBERS, stale, wiped)
        self.assert_no_old_answer(lab, count, told)

    def start_beside_a_warm_spare(self):
        lab, count = self.start_counter(spares=1)
        lab.wait_warm(30)
        wait_steady(lab)
        return lab, count

    def take_snapshot(self, lab, ahead_s=1.5):
        lab.fault("snapshot arbiter")
        time.sleep(ahead_s)

    def go_on_with_only_the_spare_knowing(self, lab, count, forget):
        """The backup's disk keeps nothing from the primary's death on, and the third seat stays off."""
        before = lab.status()
        self.assertEqual(count(), 1)
        put_back = self.copy_disk(lab, before["backup"])
        lab.kill("primary")
        self.assertEqual(count(), 2)
        for words in ("kill all", f"{forget} arbiter"):
            lab.fault(words)
        put_back()
        self.boot(lab, *MEMBERS, before["primary"], before["backup"])
        return before

    def assert_a_rollback_awaits_the_spare(self, lab, count):
        self.go_on_with_only_the_spare_knowing(lab, count, "rollback")
        self.assert_no_old_answer(lab, count, 2)

    def assert_a_restoration_awaits_the_spare(self, lab, count):
        before = self.go_on_with_only_the_spare_knowing(lab, count, "wipe")
        [spare] = set(before["machines"]) - {before["primary"], before["backup"]}
        self.wait_until_an_operator_is_asked(lab)
        self.assertIn(f"{spare} is silent", self.assert_restoration_is_refused(lab, before["primary"]).stdout)
        self.assert_no_old_answer(lab, count, 2)

    def test_and_for_a_spare_that_a_replica_with_a_failed_disk_may_have_gone_on_with(self):  # bug 960
        lab, count = self.start_beside_a_warm_spare()
        self.take_snapshot(lab)
        self.assert_a_rollback_awaits_the_spare(lab, count)

    def test_or_for_a_keeper(self):
        lab, count = self.start_counter()
        time.sleep(3)  # until the keeper has freed its tail
        wait_steady(lab)
        self.take_snapshot(lab)
        self.assert_a_rollback_awaits_the_spare(lab, count)

    def test_so_does_the_restoration_of_a_lost_record(self):
        self.assert_a_restoration_awaits_the_spare(*self.start_beside_a_warm_spare())

    def test_and_for_a_spare_that_etcds_snapshot_knows_nothing_of(self):  # bug 1100
        lab = self.start_lab(guest=obliging.COMMAND, spares=1, unstarted=True)
        self.boot(lab, *MEMBERS, "a", "b")
        lab.wait_paired(30)
        lab.fault("snapshot arbiter")
        self.boot(lab, "c")
        lab.wait_warm(30)
        wait_steady(lab)
        self.assert_a_rollback_awaits_the_spare(lab, self.connect_counter(lab))

    def test_nor_does_an_earlier_spare_vouch_for_its_successor(self):  # bug 1170
        lab = self.start_lab(guest=obliging.COMMAND, spares=2, unstarted=True)
        self.boot(lab, *MEMBERS, "a", "b")
        lab.wait_paired(30)
        self.boot(lab, "d")
        lab.wait_warm(30)
        for words in ("kill d", "snapshot arbiter"):
            lab.fault(words)
        lab.wait_for("its feed to end", lambda now: now["spare"] != "warm", 30)
        self.boot(lab, "c")
        count = self.connect_counter(lab)
        before = lab.wait_warm(30)
        put_back = self.copy_disk(lab, before["backup"])
        lab.kill("primary")
        self.assertEqual(count(), 1)
        for words in ("kill all", "rollback arbiter"):
            lab.fault(words)
        put_back()
        self.boot(lab, *MEMBERS, "a", "b", "d")
        self.assert_no_old_answer(lab, count, 1)

    def test_the_disks_serve_after_an_outage_of_etcd(self):
        lab, count = self.start_counter(spares=1)
        lab.wait_warm(30)
        wait_steady(lab)
        time.sleep(1.5)  # for the spare to keep the record
        lab.fault("cut arbiter")
        time.sleep(1.5)
        self.assertEqual(count(), 1)
        self.cut_power(lab, lambda: lab.fault("heal"), protected=False)
        self.assertEqual(count(), 2)

    def test_the_spare_is_awaited_though_etcds_snapshot_is_as_late_as_the_limit(self):  # bug 960
        lab, count = self.start_beside_a_warm_spare()
        self.take_snapshot(lab, ETCD_GOES_BACK_UNSEEN_S)
        self.assert_a_rollback_awaits_the_spare(lab, count)

    def test_and_by_a_restoration_though_it_was_cold(self):
        lab, count = self.start_counter(spares=1, set="machine.warm_spare=false")
        wait_steady(lab)
        self.assert_a_restoration_awaits_the_spare(lab, count)

    def test_however_late_the_snapshot_a_backup_whose_disk_hangs_says_nothing_that_it_could_forget(self):
        """It can't promise, so the two disks have every answer."""
        lab, count = self.start_beside_a_warm_spare()
        self.assertEqual(count(), 1)
        before = lab.status()
        with ThreadPoolExecutor() as pool:
            with hung_disk(lab, before["backup"]):
                for words in ("snapshot arbiter", "kill primary"):
                    lab.fault(words)
                answer = pool.submit(count)
                self.assertFalse(wait([answer], 3).done)
                lab.fault("kill all")
            lab.fault("rollback arbiter")
            self.boot(lab, *MEMBERS, before["primary"], before["backup"])
            wait([answer], CLAIMS_WITHIN_S)
            lab.fault("restart")
            self.assertEqual(answer.result(), 2)
        self.assertEqual(count(), 3)

    def lose_a_replica_with_etcd(self, role, beforehand=lambda lab: None):
        """The other goes on with the keeper once etcd is back."""
        lab, count = self.start_counter()
        self.assertEqual((count(), count()), (1, 2))
        wait_steady(lab)
        before = lab.status()
        lab.fault("kill arbiter")
        beforehand(lab)
        for words in (f"kill {before[role]}", "heal"):
            lab.fault(words)
        time.sleep(2)  # a shorter gap is taken to hide nothing
        with State.edit(lab.layout) as state:
            power.restart(state, MEMBERS)
        self.assertEqual(count(), 3)
        lab.restart(30)
        self.assertEqual(count(), 4)

    def test_a_backup_that_missed_a_restart_of_etcd_goes_on_with_the_keeper(self):
        self.lose_a_replica_with_etcd("primary")

    def test_and_so_does_a_primary(self):
        self.lose_a_replica_with_etcd("backup")

    def test_also_if_the_dead_primarys_disk_is_later(self):
        def part(lab):
            def is_ahead(status):
                primary, backup = (status["machines"][before[role]] for role in ("primary", "backup"))
                has_settled = backup["arbiter_silent_ms"] > silent_ms + 2000
                return has_settled and primary["storage"]["saved_batch"] > backup["storage"]["saved_batch"]

            # The primary still hears that the last checkpoint was confirmed, and so saves one more.
            lab.fault("cut one-way")
            before = lab.status()
            silent_ms = before["machines"][before["backup"]]["arbiter_silent_ms"]
            lab.wait_for("a checkpoint that the backup lacks", is_ahead, 30)

        self.lose_a_replica_with_etcd("primary", part)
