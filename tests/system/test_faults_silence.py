"""Without a lease a replica says nothing, and without the state it never serves."""

import errno
import re
import select
import socket
import time
from datetime import datetime

from lab import redis_server, switch
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT
from support import own_bugs
from support.capture import Capture
from support.faults import LEASE_RUNS_OUT_S, FaultTest


class Pausing(FaultTest):
    def cut_all(self, **options):
        lab = self.start_lab(**options)
        with self.load_through_an_outage(lab):
            self.assert_serving(lab)
            lab.fault("cut all")
            time.sleep(0.3)  # A backup's lease lasts 0.1 s.
            self.assertEqual(self.heard_by_clients(lab, 4).frames[:3], [])
            lab.fault("heal")
            self.fail_over(lab)

    def test_with_all_cut_clients_hear_nothing_and_then_carry_on(self):
        self.cut_all()

    def test_with_all_cut_in_periodic_mode(self):
        self.cut_all(mode="periodic")

    def test_a_lone_replica_pauses_without_the_arbiter(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            lab.kill("backup")
            self.assert_serving(lab)
            lab.fault("cut arbiter")
            self.assert_silent(lab)
            lab.fault("heal")
            lab.wait_for("service", lambda status: status["serving"])

    def test_a_pair_without_its_arbiter_pauses_when_it_loses_a_replica(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            for role in ("primary", "backup"):
                lab.fault("cut arbiter")
                time.sleep(LEASE_RUNS_OUT_S)
                self.assert_serving(lab)
                before = lab.status()
                lab.fault(f"kill {role}")
                self.assert_silent(lab)
                lab.fault("heal")
                lab.wait_new_epoch(before)
                lab.restart()

    def test_a_dial_outlasts_a_pause_however_often_its_client_is_made_to_ask(self):
        lab = self.start_lab()
        lab.fault("cut all")
        time.sleep(LEASE_RUNS_OUT_S)
        self.make_clients_ask(lab)
        with lab.inside("clients"):
            dial = self.enterContext(socket.socket())
        dial.setblocking(False)
        self.assertEqual(dial.connect_ex((SERVICE_ADDRESS, SERVICE_PORT)), errno.EINPROGRESS)
        self.make_clients_ask(lab)
        lab.fault("heal")
        self.assertEqual(select.select([], [dial], [], 20)[1], [dial])
        self.assertEqual(dial.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), 0)

    def test_the_setting_that_pauses_when_alone(self):
        lab = self.start_lab(set="service.when_alone=pause")
        with self.load_through_an_outage(lab):
            for role in ("backup", "primary"):
                lab.fault(f"kill {role}")
                self.assert_silent(lab)
                lab.restart()

    def test_the_setting_that_pauses_without_the_arbiter(self):
        lab = self.start_lab(set="service.when_arbiter_lost=pause")
        with self.load_through_an_outage(lab):
            lab.fault("cut arbiter")
            self.assert_silent(lab)
            lab.fault("heal")
            self.fail_over(lab)

    def test_without_a_lease_not_even_a_probe_leaves(self):
        lab = self.start_lab(set="service.when_arbiter_lost=pause")
        lab.fault("cut arbiter")
        self.assert_silent(lab, seconds=1)
        with Capture(lab, "clients", received=True) as capture:
            time.sleep(1)
        with self.known_bug(95):
            self.assertEqual(sum(frame.is_arp for frame in capture.frames), 0)


class OldPrimary(FaultTest):
    def speech_on_waking(self, lab):
        """It wakes with requests queued, hears clients ask for it, and can't learn the news."""
        before = lab.status()
        lab.fault("pause a")
        lab.wait_new_epoch(before)
        lab.fault("cut a")
        with Capture(lab, "a") as capture:
            lab.fault("resume")
            for _ in range(3):
                time.sleep(0.4)
                self.make_clients_ask(lab)
            self.assertEqual(lab.status()["machines"]["a"]["role"], "primary")
            lab.fault("heal")
            self.assertEqual(lab.wait_protected()["backup"], "a")
        # Once it has resynced it is the backup, which sends segments but never speaks ARP.
        stamp = re.findall(r"(\S+) b Resyncing a", lab.log("b"))[-1]
        resync_began_s = datetime.fromisoformat(stamp).timestamp()
        self.assertLess(abs(time.time() - resync_began_s), 60)
        return [each for each in capture.speech() if each.unix_s < resync_began_s or each.is_arp]

    def test_one_that_wakes_says_nothing(self):
        lab = self.start_lab()
        with self.load(lab):
            self.assertEqual(self.speech_on_waking(lab)[:3], [])
            self.fail_over(lab)

    def test_without_the_fence_it_would_be_heard(self):
        lab = self.start_lab(plant="missing_fence")
        self.assertNotEqual(self.speech_on_waking(lab), [])

    def speech_around_a_cut(self, role):
        """The primary's and the backup's, while one is cut off from all but the clients."""
        lab = self.start_lab()
        with self.load(lab), Capture(lab, "a") as primarys, Capture(lab, "b") as backups:
            time.sleep(0.3)  # The primary announces the address at least this often.
            before = lab.status()
            lab.fault(f"cut {role}")
            lab.wait_new_epoch(before)
            time.sleep(1)
        return primarys.speech(), backups.speech()

    def test_one_that_still_reaches_clients_is_quiet_before_its_successor_speaks(self):
        """As the backup, its successor has been sending segments all along."""
        old, new = self.speech_around_a_cut("primary")
        self.assertEqual([each for each in old if not each.is_probe][:3], [])
        self.assertLess(old[-1].unix_s, next(each for each in new if each.is_arp).unix_s)

    def test_a_dropped_backup_is_quiet_before_the_primary_sends_a_segment(self):
        new, old = self.speech_around_a_cut("backup")
        self.assertEqual([each for each in old if each.is_arp][:3], [])
        self.assertLess(old[-1].unix_s, next(each for each in new if not each.is_probe).unix_s)

    def test_clients_find_its_successor_although_announcements_are_lost(self):
        lab = self.start_lab()
        with self.load(lab):
            lab.fault("lose-arp")
            lab.kill("primary")
            time.sleep(2.5)
            self.assertGreater(switch.arps_lost(lab.layout), 0)


class LostState(FaultTest):
    @staticmethod
    def asks_for_an_operator(status):
        machine = status["machines"]["a"]
        return machine and "--discard-state" in machine["note"]

    @staticmethod
    def ask_redis(lab, *words):
        """Its answer, or nothing if none comes in time."""
        command = ["timeout", "3", "redis-cli", *redis_server.WHERE, *words]
        return lab.run_on("clients", command).stdout.strip()

    def test_without_storage_the_loss_of_both_replicas_in_turn_brings_back_no_older_state(self):
        lab = self.start_lab(guest=redis_server.command())
        lab.kill("backup")
        self.assertEqual(self.ask_redis(lab, "INCR", "paid"), "1")
        for words in ("kill primary", "restart"):
            lab.fault(words)
        status = lab.wait_for("a verdict", lambda now: now["serving"] or self.asks_for_an_operator(now))
        self.assertEqual(self.ask_redis(lab, "INCR", "paid"), "2" if status["serving"] else "")

    def test_what_a_server_wrote_to_its_files_outlasts_a_request_that_crashes_it_without_storage(self):
        keeps = ["--appendonly", "yes", "--dir", "/tmp", "--appenddirname", "own-bugs-appended"]
        lab = self.start_lab(guest=redis_server.command("--enable-debug-command", "yes", *keeps))
        self.assertEqual(self.ask_redis(lab, "INCR", "paid"), "1")
        self.assertEqual(self.ask_redis(lab, "DEBUG", "SEGFAULT"), "")
        own_bugs.wait_until_ended(lab)
        own_bugs.restart(lab)
        self.assertEqual(self.ask_redis(lab, "INCR", "paid"), "2")

    def assert_waits_for_an_operator(self, lab):
        lab.wait_for("a note for the operator", self.asks_for_an_operator)
        self.assert_silent(lab)
        self.assertRaises(OSError, self.connect, lab, 1)
        self.assertEqual(lab.abreast("a", "create").returncode, 1)
        self.assert_succeeds(lab.abreast("a", "create", "--discard-state", "--yes"))
        lab.wait_protected()
        with self.load(lab):  # It expects fresh cards.
            self.fail_over(lab)

    def test_a_pair_that_lost_both_states_does_not_start_empty(self):
        lab = self.start_lab()
        with self.load(lab, duration=1):
            pass
        for words in ("pause arbiter", "kill a", "kill b", "resume", "restart"):
            lab.fault(words)
        self.assert_waits_for_an_operator(lab)

    def test_a_dropped_backup_serves_once_it_has_caught_up_from_the_keeper(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            before = lab.status()
            lab.fault("pause b")
            lab.wait_new_epoch(before)
            time.sleep(0.5)
            for words in ("kill a", "resume"):
                lab.fault(words)
            self.assertEqual(lab.restart()["primary"], "b")

    def test_and_without_that_does_not_serve_its_old_state(self):
        lab = self.start_lab()
        with self.load(lab):
            before = lab.status()
            lab.fault("pause b")
            lab.wait_new_epoch(before)
            time.sleep(0.5)
        for words in ("kill a,keeper", "restart", "resume"):
            lab.fault(words)
        # Nothing is left to show that it is old, so it is kept for the operator to choose.
        lab.wait_for("its note", lambda now: "--revive" in (now["machines"]["b"] or {}).get("note", ""))
        lab.wait_for("a note for the operator", self.asks_for_an_operator)
        self.assert_silent(lab)
        self.assertIn("b is alive", lab.abreast("a", "create", "--discard-state", "--yes").stderr)
        for words in ("kill b", "restart"):
            lab.fault(words)
        self.assert_waits_for_an_operator(lab)
