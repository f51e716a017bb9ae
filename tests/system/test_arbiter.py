"""An arbiter that falters, forgets or goes back in time never makes a second primary."""

import time

from lab import arbiter, faults
from lab.layout import ARBITER
from lab.single_faults import wait_steady
from support.capture import Capture
from support.far_arbiter import FarArbiter
from support.faults import LEASE_RUNS_OUT_S, FaultTest

# Longer than a replica goes without rewriting the record.
REWRITE_S = 0.6


class Members(FaultTest):
    def test_failovers_need_only_two_members(self):
        lab = self.start_lab()
        with self.load(lab):
            lab.fault("cut arbiter-member")
            for role in ("primary", "backup", "primary"):
                lab.kill(role)
                time.sleep(1)
                lab.restart()

    def test_the_leader_dies_at_the_moment_of_a_takeover(self):
        lab = self.start_lab()
        with self.load(lab):
            # The backup turns to the arbiter 120 ms after the primary has fallen silent.
            for delay_s in (0, 0.06, 0.09, 0.10, 0.11, 0.12, 0.14):
                before, leader = lab.status(), arbiter.find_member(lab.state(), leader=True)
                faults.inject(lab.layout, "kill", before["primary"])
                time.sleep(delay_s)
                faults.inject(lab.layout, "kill", leader)
                self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])
                time.sleep(1)
                lab.fault("restart")
                wait_steady(lab)

    def test_over_tls_the_record_is_neither_seen_nor_open_to_strangers(self):
        lab = self.start_lab(arbiter_tls=True)
        with self.load(lab), Capture(lab, "b", ARBITER) as capture:
            lab.fault("kill arbiter-leader")
            time.sleep(1)
            lab.kill("primary")
            lab.fault("restart")
            self.fail_over(lab)
        self.assertGreater(len(capture.frames), 20)
        self.assertFalse([frame for frame in capture.frames if b"/v3/kv" in frame.data])

        url, file = arbiter.client_url("etcd1", tls=True), lab.layout.file
        server = [f"--endpoints={url}", f"--cacert={file('ca.pem')}"]
        read = ["etcdctl", *server, "get", "--prefix", "/"]
        identity = [f"--cert={file('a.pem')}", f"--key={file('a.key')}"]
        self.assertIn("/abreast/", lab.run_on("a", read + identity).stdout)
        self.assertEqual(lab.run_on("a", [*read, "--command-timeout=1s"]).stdout, "")


class LostRecord(FaultTest):
    """Two seats write the record back by themselves. The load checks that no old state ever answers."""

    def snapshot(self, lab):
        lab.fault("snapshot arbiter")
        wait_steady(lab)
        time.sleep(REWRITE_S)

    def test_a_pair_serves_through_a_wipe_and_can_fail_over_again(self):
        lab = self.start_lab()
        with self.load(lab):
            lab.fault("wipe arbiter")
            time.sleep(LEASE_RUNS_OUT_S)
            self.assert_serving(lab)
            self.fail_over(lab)

    def test_after_a_wipe_one_side_of_a_cut_link_serves(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            before = lab.status()
            for words in ("kill arbiter", "cut link", "wipe arbiter"):
                lab.fault(words)
            lab.wait_new_epoch(before, 20)
            time.sleep(LEASE_RUNS_OUT_S)
            self.assertEqual([each["serving"] for each in lab.status()["machines"].values()].count(True), 1)
            lab.fault("heal")
            self.fail_over(lab)

    def test_and_neither_if_the_keeper_is_away(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            for words in ("kill arbiter", "pause keeper", "cut link", "wipe arbiter"):
                lab.fault(words)
            self.assert_silent(lab)
            for words in ("heal", "resume"):
                lab.fault(words)
            self.fail_over(lab)

    def test_after_a_wipe_a_lone_replica_goes_on_and_an_empty_one_does_not_start(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            lab.kill("a")
            lab.fault("wipe arbiter")
            self.assertEqual(lab.restart(20)["primary"], "b")
            self.fail_over(lab)

    def test_a_pair_that_is_in_touch_repairs_a_rollback_by_itself(self):
        lab = self.start_lab()
        with self.load(lab):
            self.snapshot(lab)
            self.fail_over(lab)
            lab.fault("rollback arbiter")
            time.sleep(LEASE_RUNS_OUT_S)
            self.fail_over(lab)

    def drop_b_and_roll_back(self, lab, paused):
        """The record names b as the backup again, and its primary is nowhere to be heard."""
        self.snapshot(lab)
        before = lab.status()
        lab.fault("cut b")
        lab.wait_new_epoch(before)
        self.assert_serving(lab)
        for words in (f"pause {paused}", "rollback arbiter", "heal"):
            lab.fault(words)

    def test_a_stale_backup_does_not_take_over_from_a_rolled_back_record(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            self.drop_b_and_roll_back(lab, "a,keeper")
            self.assert_silent(lab, 4)
            lab.fault("resume")
            self.fail_over(lab)

    def test_until_it_has_caught_up_from_the_keeper(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            self.drop_b_and_roll_back(lab, "a")
            lab.wait_for("b to serve", lambda now: now["serving"] and now["primary"] == "b", 20)
            lab.fault("resume")
            self.fail_over(lab)

    def test_a_replaced_primary_does_not_return_with_a_rolled_back_record(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            self.snapshot(lab)
            before = lab.status()
            lab.fault("pause a")
            lab.wait_new_epoch(before)
            self.assert_serving(lab)
            lab.fault("rollback arbiter")
            lab.fault("resume")
            wait_steady(lab, 20)
            self.assertEqual(lab.status()["primary"], "b")
            self.fail_over(lab)


class SlowEtcd(FaultTest):
    def take_over_with_late_answers(self, lab):
        etcd = FarArbiter(lab, "b", round_trip_s=0.2)
        with self.load(lab):
            time.sleep(1.5)
            lab.wait_protected()
            etcd.round_trip_s = 0.33
            self.assertEqual(lab.kill("a")["primary"], "b")
            time.sleep(1)

    def test_a_takeover_uses_answers_that_come_a_little_late(self):
        self.take_over_with_late_answers(self.start_lab(storage="none"))

    def test_and_is_in_time_with_storage_too(self):  # bug 1021
        self.take_over_with_late_answers(self.start_lab(storage=None))

    def test_a_primary_hands_over_though_etcd_takes_longer_than_the_peers_timeout(self):
        lab = self.start_lab()
        for machine in "ab":
            FarArbiter(lab, machine, round_trip_s=0.13)
        with self.load(lab):
            time.sleep(1)
            self.assertEqual(lab.switch_over()["primary"], "b")
            lab.wait_protected()
            lab.fault("stop b")
            lab.wait_for("b to end", lambda now: now["serving"] and not now["machines"]["b"])

    def test_a_lucky_second_among_late_answers_is_no_protection(self):
        lab = self.start_lab()
        etcd = FarArbiter(lab, "b", round_trip_s=0.2)
        time.sleep(1.5)
        etcd.round_trip_s = 0.4
        lab.wait_for("the obstacle", lambda now: now["obstacle"] == "backup_without_arbiter")
        etcd.round_trip_s = 0.2
        time.sleep(1.5)
        self.assertFalse(lab.status()["protected"])

    def test_a_backup_whose_answers_have_long_been_late_still_takes_over(self):
        lab = self.start_lab(storage=None)
        etcd = FarArbiter(lab, "b", round_trip_s=0.2)
        time.sleep(1.5)
        etcd.round_trip_s = 0.33
        time.sleep(2)
        self.assertEqual(lab.kill("a")["primary"], "b")

    def test_a_backup_whose_answers_all_come_late_is_no_protection(self):
        lab = self.start_lab()
        etcd = FarArbiter(lab, "b", round_trip_s=0.2)
        time.sleep(1.5)
        etcd.round_trip_s = 0.4
        lab.wait_for("the obstacle", lambda now: now["obstacle"] == "backup_without_arbiter")
