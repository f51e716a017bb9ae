"""No answer leaves that only one machine holds (P8), whether the third seat is a spare or a keeper."""

import resource
import select
import time
from pathlib import Path

from lab import processes
from lab.layout import LINK, MEMBERS, port
from lab.namespaces import run_in
from support import obliging
from support.disks import hung_disk
from support.obliging import ask
from test_power_cuts import PowerCutTest
from test_security_secrets import CARD_NUMBER
from test_upkeep import change_settings

LONGEST_STALL_S = 2


def released_alone(status):
    return sum(each["released_alone_bytes_total"] for each in status["machines"].values() if each)


class KeeperTest(PowerCutTest):
    def start_counting(self, **options):
        """A lab, and a client that has been told 20."""
        lab, count = self.start_counter(**options)
        self.assertEqual([count() for _ in range(20)][-1], 20)
        return lab, count

    def assert_prompt(self, count, expected):
        began = time.monotonic()
        self.assertEqual(count(), expected)
        self.assertLess(time.monotonic() - began, LONGEST_STALL_S)

    def assert_unanswered(self, client, expression):
        """Longer than any timer that has ever opened the gate. Gives a function for the answer."""
        client.sendall(expression.encode())
        self.assertEqual(select.select([client], [], [], 4)[0], [])
        return lambda: client.recv(4096).decode()


class OneMachineFailsInTwoSteps(KeeperTest):
    def lose_the_link_and_then(self, lab, count, find_victim):
        """The primary's port for the link dies, clients are answered, and one machine is destroyed."""
        sick = lab.status()["primary"]
        run_in(lab.layout, "switch", ["ip", "link", "set", "dev", port(sick, LINK), "nomaster"])
        self.assert_prompt(count, 21)
        self.assertEqual([count() for _ in range(50)][-1], 71)
        self.assertEqual(released_alone(lab.status()), 0)
        victim = find_victim(sick)
        lab.fault(f"kill {victim}")
        lab.fault(f"wipe {victim}")
        run_in(lab.layout, "switch", ["ip", "link", "set", "dev", port(sick, LINK), "master", LINK])
        self.assertEqual(count(), 72)
        lab.restart(30)
        self.fail_over(lab)
        self.assertEqual(count(), 73)

    def test_beside_a_cold_spare(self):
        lab, count = self.start_counting(spares=1, set=["machine.warm_spare=false"])
        self.lose_the_link_and_then(lab, count, lambda sick: sick)

    def test_beside_a_warm_spare(self):
        lab, count = self.start_counting(spares=1)
        lab.wait_warm()
        self.lose_the_link_and_then(lab, count, lambda sick: sick)

    def test_beside_a_keeper_whichever_replica_has_won(self):
        lab, count = self.start_counting()
        self.lose_the_link_and_then(lab, count, lambda _: lab.status()["primary"])

    def test_and_without_storage(self):
        lab, count = self.start_counting(storage="none")
        self.lose_the_link_and_then(lab, count, lambda _: lab.status()["primary"])

    def test_a_dead_backups_disk_and_the_keeper_have_all_that_the_primary_went_on_to_say(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab, trickle=0, patience=60):
            primary = lab.kill("backup")["primary"]
            time.sleep(1)
            self.assertEqual(lab.status()["keeper"], "k")
            lab.fault(f"kill {primary}")
            lab.fault(f"wipe {primary}")
            kept = Path(lab.layout.disk("k")).read_bytes()
            self.assertIn(b".log", kept)
            self.assertIsNone(CARD_NUMBER.search(kept))
            lab.restart(30)
        lab.wait_for("the keeper to free its tail", lambda now: now["keepers"]["k"]["keeping"]["state"] == "idle")


class ALonePrimaryMakesWay(KeeperTest):
    """Its link is dead, and then it fails further, but stays up."""

    cores = 2

    def cut_link(self):
        lab, count = self.start_counting()
        before = lab.status()
        lab.fault("cut link")
        winner = lab.wait_new_epoch(before)["primary"]
        self.assertEqual(count(), 21)
        return lab, count, winner

    def cut_etcd(self, lab, machine):
        chain = "chain out { type filter hook output priority 0; tcp dport 2379 drop; }"
        self.assert_succeeds(lab.run_on(machine, ["nft", f"table ip no_etcd {{ {chain}; }}"]))

    def assert_replaced(self, lab, count, winner):
        self.assertEqual(count(), 22)
        self.assertNotEqual(lab.status()["primary"], winner)

    def test_when_its_disk_fails(self):
        lab, count, winner = self.cut_link()
        lab.fault(f"fail-disk {winner}")
        self.assert_replaced(lab, count, winner)

    def test_when_its_disk_hangs(self):
        lab, count, winner = self.cut_link()
        with hung_disk(lab, winner):
            self.assert_replaced(lab, count, winner)

    def test_when_it_loses_etcd(self):
        lab, count, winner = self.cut_link()
        self.cut_etcd(lab, winner)
        time.sleep(1)  # for its lease to end
        self.assert_replaced(lab, count, winner)

    def test_when_it_loses_the_clients(self):
        lab, count, winner = self.cut_link()
        lab.fault("cut clients")
        self.assert_replaced(lab, count, winner)

    def test_so_does_one_with_a_backup_that_loses_etcd_and_then_its_disk(self):
        lab, count = self.start_counting()
        primary = lab.status()["primary"]
        self.cut_etcd(lab, primary)
        self.assertEqual(count(), 21)
        lab.fault(f"fail-disk {primary}")
        self.assertEqual(count(), 22)  # By the backup, unless a late disk has had the record name the keeper already.


class TheKeeperFails(KeeperTest):
    cores = 2

    def test_the_pair_serves_on_unprotected_and_seats_it_again_with_an_empty_disk(self):
        lab, count = self.start_counting()
        epoch = lab.status()["epoch"]
        lab.fault("kill keeper")
        self.assert_prompt(count, 21)
        lab.wait_for("the primary to miss it", lambda now: not now["machines"][now["primary"]]["protected"])
        self.assertRegex(lab.output_of("a", "status"), r"(?s)NOT PROTECTED.*\nk +keeper +out of touch")
        lab.fault("wipe k")
        self.assertEqual(lab.restart()["epoch"], epoch)
        self.assertIn("is a keeper", lab.abreast("k", "create").stderr)
        lab.fault("kill primary")
        self.assert_prompt(count, 22)

    def test_one_at_another_address_is_taken_up_while_the_replicas_run(self):
        lab, count = self.start_counting()
        lab.fault("kill keeper")
        lab.fault("wipe k")
        [moved] = [seat["address"].replace(":7400", ":7401") for seat in lab.status()["seats"] if seat["name"] == "k"]
        change_settings(lab, "k", "link", address=moved)
        for machine in "ab":
            change_settings(lab, machine, "service", keeper=moved)
        lab.restart()
        lab.fault("kill primary")
        self.assert_prompt(count, 21)

    def test_a_full_one_says_so_and_answers_wait_for_a_backup(self):
        lab, _ = self.start_counting(set=["k:storage.keeper_mib=64"])
        client = self.connect(lab, timeout_s=30)
        lab.kill("backup")
        answer = self.assert_unanswered(client, "len(globals().setdefault('ballast', os.urandom(80 << 20))) >> 20")
        # It tries again each second, and has no trouble to tell of until it is full once more.
        lab.wait_for("its word", lambda _: "storage.keeper_mib" in lab.output_of("k", "status"))
        lab.wait_for("the primary's", lambda now: "storage.keeper_mib" in " ".join(now["advice"]))
        self.assertLessEqual(lab.status()["keepers"]["k"]["keeping"]["stored_bytes"], 64 << 20)
        lab.fault("restart")
        self.assertEqual(answer(), "80")
        lab.wait_protected(30)

    def test_one_with_no_room_for_the_state_keeps_its_changes_for_any_time(self):
        lab, _ = self.start_counting(set=["k:storage.keeper_mib=64"])
        client = self.connect(lab, timeout_s=30)
        ask(client, "len(globals().setdefault('ballast', bytearray(os.urandom(80 << 20))))")
        primary = lab.kill("backup")["primary"]
        for turn in range(100):
            ask(client, f"ballast.__setitem__(slice(1 << 20), bytes([{turn}]) * (1 << 20))")
        lab.wait_for("the note", lambda now: "storage.keeper_mib" in now["note"])
        lab.fault(f"kill {primary}")
        lab.fault(f"wipe {primary}")
        lab.fault("restart")
        self.assertEqual(ask(client, "ballast[1000]"), 99)

    def test_one_that_is_told_to_end_first_waits_for_a_backup(self):
        lab, count = self.start_counting()
        lab.kill("backup")
        self.assertEqual(count(), 21)
        process = lab.state().nodes["k"].process
        lab.fault("stop keeper")
        time.sleep(1)
        self.assert_prompt(count, 22)
        self.boot(lab, "a", "b")
        processes.wait_until_gone([process], 30)
        self.assert_prompt(count, 23)

    def test_a_spare_that_can_start_no_guest_keeps_commits_and_tries_only_now_and_then(self):
        def failed_starts():
            return lab.log("c").count("before it could start")

        lab = self.start_lab(guest=obliging.COMMAND, spares=1, unstarted=True, set=["c:service.mode=periodic"])
        self.boot(lab, *MEMBERS, "a", "b")
        lab.wait_paired(30)
        self.boot(lab, "c")
        lab.wait_protected(30)
        count = self.connect_counter(lab)
        lab.kill("backup")
        self.assertEqual(count(), 1)
        # Its guests inherit that, and so can make no timer.
        resource.prlimit(lab.state().nodes["c"].process[0], resource.RLIMIT_SIGPENDING, (0, 0))
        lab.fault("kill-guest c")
        lab.wait_for("a start to fail", lambda _: failed_starts())
        time.sleep(3)
        self.assertLess(failed_starts(), 20)
        self.assert_prompt(count, 2)

    def test_one_that_is_put_back_together_with_etcd_elects_no_old_state(self):
        lab, count = self.start_counting()
        lab.fault("snapshot keeper,arbiter")
        before = lab.status()
        lab.fault(f"pause {before['backup']}")
        lab.wait_new_epoch(before)
        self.assertEqual(count(), 21)
        lab.fault(f"cut {before['primary']}")
        lab.fault("rollback keeper,arbiter")
        lab.fault("resume")
        time.sleep(4)
        self.assertFalse(lab.status()["machines"][before["backup"]]["serving"])
        lab.fault("heal")
        self.assertEqual(count(), 22)
        lab.wait_protected(30)


class TwoSeatsAreDown(KeeperTest):
    cores = 2

    def lose_all_but(self, role):
        lab, _ = self.start_counting()
        client, left = self.connect(lab, timeout_s=30), lab.status()[role]
        self.assertEqual(ask(client, "next(numbers)"), 21)
        lab.fault("kill " + ",".join(set("abk") - {left}))
        answer = self.assert_unanswered(client, "next(numbers)")
        self.assertIn("abreast serve-alone", lab.output_of(left, "status"))
        return lab, left, client, answer

    def test_answers_wait_until_the_other_replica_is_back(self):
        lab, _, _, answer = self.lose_all_but("primary")
        self.boot(lab, "a", "b")
        self.assertEqual(answer(), "22")
        self.assertEqual(released_alone(lab.status()), 0)

    def test_or_the_keeper_if_the_backup_had_been_dropped_before(self):
        lab, _ = self.start_counting()
        client = self.connect(lab, timeout_s=30)
        lab.kill("backup")
        self.assertEqual(ask(client, "next(numbers)"), 21)
        lab.fault("kill keeper")
        answer = self.assert_unanswered(client, "next(numbers)")
        self.boot(lab, "k")
        self.assertEqual(answer(), "22")
        self.assertEqual(released_alone(lab.status()), 0)

    def test_an_operator_may_let_the_last_machine_serve_until_a_second_is_back(self):
        lab, left, client, answer = self.lose_all_but("backup")
        refused = lab.run_on(left, ["sh", "-c", f"echo no | {lab.layout.scratch}/abreast serve-alone"])
        self.assertRegex(refused.stderr, "(?s)lost if it is destroyed.*nothing was changed")
        self.assertIn("alone", lab.output_of(left, "serve-alone", "--yes"))
        self.assertEqual(answer(), "22")
        self.assertRegex(lab.output_of(left, "status"), "At risk: No other machine holds")
        self.assertGreater(released_alone(lab.status()), 0)

        self.assertFalse(lab.restart(30)["serves_alone"])
        self.assertEqual(ask(client, "next(numbers)"), 23)
        lab.fault("kill backup,keeper")
        self.assert_unanswered(client, "next(numbers)")

    def test_its_disk_does_not_serve_by_itself_since_it_may_have_been_put_back(self):
        lab, left, client, answer = self.lose_all_but("primary")
        lab.output_of(left, "serve-alone", "--yes")
        self.assertEqual(answer(), "22")
        put_back = self.copy_disk(lab, left)
        self.assertEqual(ask(client, "next(numbers)"), 23)
        lab.fault(f"kill {left}")
        put_back()
        self.assert_never_serves(lab)
        self.assertIn("had been put back", lab.output_of(left, "status"))
        lab.output_of(left, "restore-record", "--revive", "--yes")
        self.assertEqual(ask(self.connect(lab, timeout_s=30), "next(numbers)"), 23)

    def test_the_order_is_refused_while_a_second_seat_is_there(self):
        lab, _ = self.start_counting()
        for machine in "abk":
            self.assertEqual(lab.abreast(machine, "serve-alone", "--yes").returncode, 1, machine)
        self.assertTrue(lab.status()["protected"])
