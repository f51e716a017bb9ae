"""A wrong verdict on which machine is sick costs time, and never the state."""

import os
import signal
import time

from lab.layout import ARBITER, FRONT, LINK, LINK_PORT, port
from lab.single_faults import wait_steady
from lab.status import is_paired
from support.faults import FaultTest


class PairRule(FaultTest):
    def drop(self, lab, machine, which):
        rules = "; ".join(f'{side} "{port(machine, LINK)}" {which} drop' for side in ("iifname", "oifname"))
        chain = "chain passing { type filter hook forward priority 0; %s; }" % rules
        self.assert_succeeds(lab.run_on("switch", ["nft", f"table bridge sick_{machine} {{ {chain}; }}"]))

    def outlive(self, role, sicken, lab_options=None, **load):
        """The load checks each answer, and that none took over 2 s."""
        lab = self.start_lab(spares=1, **lab_options or {})
        with self.load(lab, **load):
            wait_steady(lab)
            before = lab.wait_warm()
            sick = before[role]
            sicken(lab, sick)

            def others_have_paired(status):
                return is_paired(status) and sick not in (status["primary"], status["backup"])

            def alone(status, name):
                return status["machines"][name]["released_alone_bytes_total"]

            paired = lab.wait_for("a pair of the other two", others_have_paired)
            if paired["machines"][sick]:
                self.assertEqual(alone(paired, sick), alone(before, sick))
            lab.fault(f"kill {sick}")
            time.sleep(0.5)
            after = lab.status()
            for name, machine in after["machines"].items():
                if machine:
                    self.assertEqual(alone(after, name), alone(before, name))

    def test_the_primary_dies(self):
        self.outlive("primary", lambda lab, name: lab.fault(f"kill {name}"))

    def test_the_backup_dies(self):
        self.outlive("backup", lambda lab, name: lab.fault(f"kill {name}"))

    def test_the_primarys_link_port_is_dead(self):
        self.outlive("primary", lambda lab, name: self.drop(lab, name, ""))

    def test_the_link_port_of_a_backup_that_has_lately_paused_is_dead(self):
        """The primary remembers the pause and waits longer, so the wrong replica wins the record."""

        def sicken(lab, name):
            replica = lab.state().nodes[name].process[0]
            os.kill(replica, signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(replica, signal.SIGCONT)
            time.sleep(0.5)
            self.drop(lab, name, "")

        self.outlive("backup", sicken)

    def test_the_primarys_card_is_slow_only_on_the_way_in(self):
        def sicken(lab, name):
            for network in (FRONT, LINK):
                shaper = f"tc qdisc replace dev {port(name, network)} root tbf rate 3mbit burst 16k limit 64k"
                self.assert_succeeds(lab.run_on("switch", shaper.split()))

        self.outlive("primary", sicken, rate=5000, trickle=0)

    def test_the_primarys_link_is_so_slow_that_the_verdict_comes_late(self):
        def sicken(lab, name):
            for node, device in (("switch", port(name, LINK)), (name, LINK)):
                shaper = f"tc qdisc replace dev {device} root tbf rate 10mbit burst 16k limit 64k"
                self.assert_succeeds(lab.run_on(node, shaper.split()))

        load = {"connections": 500, "rate": 8000, "trickle": 0, "max_stall_ms": None}
        self.outlive("primary", sicken, {"storage": None}, **load)

    def test_a_spare_that_cannot_reach_etcd_is_not_called_warm(self):
        lab = self.start_lab(spares=1, storage=None)
        before = lab.wait_warm()
        (spare,) = set(before["machines"]) - {before["primary"], before["backup"]}
        chain = "chain out { type filter hook output priority 0; tcp dport 2379 drop; }"
        self.assert_succeeds(lab.run_on(spare, ["nft", f"table ip no_etcd {{ {chain}; }}"]))
        lab.wait_for("a spare that doesn't count", lambda now: now["protected"] and now["spare"] is None)
        self.assert_succeeds(lab.run_on(spare, "nft delete table ip no_etcd".split()))
        lab.wait_warm()

    def test_a_keeper_on_the_arbiters_network_outlasts_the_whole_link_network(self):
        lab = self.start_lab()
        with self.load(lab):
            wait_steady(lab)
            before = lab.status()
            self.assert_succeeds(lab.run_on("switch", f"ip link set {LINK} down".split()))
            after = lab.wait_new_epoch(before)
            time.sleep(1)
            self.assertEqual(lab.status()["epoch"], after["epoch"])

    def test_beside_a_spare_with_no_second_path_answers_wait_until_that_network_is_back(self):
        lab = self.start_lab(spares=1)
        rules = "; ".join(f'iifname != "{LINK}" tcp {end} {LINK_PORT} drop' for end in ("sport", "dport"))
        chain = "chain in { type filter hook input priority 0; %s; }" % rules
        for machine in lab.status()["machines"]:
            self.assert_succeeds(lab.run_on(machine, ["nft", f"table ip one_path {{ {chain}; }}"]))
        with self.load_through_an_outage(lab):
            wait_steady(lab)
            self.assert_succeeds(lab.run_on("switch", f"ip link set {LINK} down".split()))
            self.assert_silent(lab)
            self.assert_succeeds(lab.run_on("switch", f"ip link set {LINK} up".split()))
            lab.wait_protected()

    def test_either_replica_keeps_the_state_and_is_silent_if_both_other_machines_die(self):
        self.outlive_both_others(storage=None)

    def test_also_without_storage_when_they_come_back_with_nothing(self):
        self.outlive_both_others(storage="none")

    def outlive_both_others(self, storage):
        for role in ("primary", "backup"):
            lab = self.start_lab(spares=1, storage=storage)
            with self.load_through_an_outage(lab):
                wait_steady(lab)
                before = lab.wait_warm()
                lab.fault("kill " + ",".join(set(before["machines"]) - {before[role]}))
                self.assert_silent(lab)
                after = lab.restart(30)
                self.assertEqual(after["primary"], before[role])
                self.assertEqual(after["guest_pid"], before["machines"][before[role]]["guest_pid"])
            lab.command("down")

    def test_a_backup_that_is_asked_to_stop_keeps_the_state_while_the_spare_joins(self):
        self.stop_backup_beside_joiner(storage="none")

    def test_so_does_one_whose_disk_is_slow(self):
        self.stop_backup_beside_joiner(storage=None)

    def stop_backup_beside_joiner(self, storage):
        lab = self.start_lab(spares=1, storage=storage, set="service.when_alone=pause")
        with self.load_through_an_outage(lab):
            wait_steady(lab)
            before = lab.wait_warm()
            (spare,) = set(before["machines"]) - {before["primary"], before["backup"]}
            lab.fault(f"kill {spare}")
            if storage is None:
                time.sleep(8)  # until the spare counts no more, or it would be given the backup's place
                lab.fault("slow-disk backup")
                lab.wait_for("the news", lambda now: now["machines"][before["backup"]]["storage"]["state"] == "slow")
            shaper = f"tc qdisc replace dev {port(spare, LINK)} root tbf rate 1mbit burst 16k limit 64k"
            self.assert_succeeds(lab.run_on("switch", shaper.split()))
            # By its second network the spare would soon keep the whole state, and then the backup may end.
            rules = "; ".join(f"iifname {ARBITER} tcp {end} {LINK_PORT} drop" for end in ("sport", "dport"))
            chain = "chain in_way { type filter hook input priority 0; %s; }" % rules
            for name in before["primary"], before["backup"]:
                self.assert_succeeds(lab.run_on(name, ["nft", f"table ip one_network {{ {chain}; }}"]))
            lab.fault("restart")
            time.sleep(2)
            lab.fault(f"stop {before['backup']}")
            time.sleep(4)
            self.assertEqual(lab.status()["machines"][before["backup"]]["role"], "standby")
            lab.fault(f"kill {before['primary']}")
            self.assert_succeeds(lab.run_on("switch", f"tc qdisc del dev {port(spare, LINK)} root".split()))
            lab.wait_for("a takeover", lambda now: now["primary"] in (before["backup"], spare))
            lab.fault("restart")
            lab.wait_for("a new pair", lambda now: is_paired(now) and not now["machines"][before["backup"]])

    def test_a_busy_standby_rejoins_over_a_link_that_takes_time(self):
        lab = self.start_lab(link_rtt=0.4, storage=None, set="service.when_alone=pause")
        with self.load_through_an_outage(lab):
            wait_steady(lab)
            for role in ("primary", "backup") * 3:
                before = lab.status()
                lab.fault(f"pause {before[role]}")
                time.sleep(0.8)
                lab.fault("resume")
                lab.wait_for("a new pair", lambda now: now["protected"] and now["epoch"] > before["epoch"])
                time.sleep(0.5)

    def test_a_backup_that_is_put_out_of_a_pair_that_pauses_keeps_the_state(self):
        lab = self.start_lab(set="service.when_alone=pause")
        with self.load_through_an_outage(lab):
            wait_steady(lab)
            before = lab.status()
            backup = before["backup"]
            guest = before["machines"][backup]["guest_pid"]
            for primary_dies in (False, True):
                lab.fault(f"pause {backup}")
                time.sleep(0.6)
                if primary_dies:
                    lab.fault(f"kill {before['primary']}")
                lab.fault("resume")
                if primary_dies:
                    lab.wait_for("a takeover", lambda now: now["primary"] == backup)
                    lab.fault("restart")
                status = lab.wait_for("a new pair", lambda now: now["protected"] and now["epoch"] > before["epoch"])
                self.assertEqual(status["machines"][backup]["guest_pid"], guest)
                time.sleep(0.5)

    def test_without_storage_it_keeps_the_state_even_of_a_guest_that_is_stuck(self):
        self.outlive_beside_a_stuck_guest(self.start_lab(storage="none", set="service.when_alone=pause"))

    def test_and_the_guest_itself_while_the_keeper_has_room_only_for_a_tail(self):
        def assert_is_kept(name, guest):
            time.sleep(2)  # in which the tail would have grown into a whole copy
            standby = lab.status()["machines"][name]
            self.assertEqual((standby["role"], standby["guest_pid"]), ("standby", guest))

        lab = self.start_lab(storage="none", fill=True, set=["service.when_alone=pause", "k:storage.keeper_mib=16"])
        self.outlive_beside_a_stuck_guest(lab, assert_is_kept)

    def outlive_beside_a_stuck_guest(self, lab, check=lambda name, guest: None):
        with self.load_through_an_outage(lab):
            wait_steady(lab)
            before = lab.status()
            backup = before["backup"]
            lab.fault("pause-guest backup")
            lab.wait_for("a stuck standby", lambda now: "Its guest is stuck" in now["machines"][backup]["note"])
            check(backup, before["machines"][backup]["guest_pid"])
            lab.fault(f"kill {before['primary']}")
            lab.fault("resume")
            lab.wait_for("a takeover", lambda now: now["primary"] == backup)
            lab.fault("restart")
            lab.wait_protected()
