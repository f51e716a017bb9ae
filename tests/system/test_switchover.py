"""Planned changes of role, and SIGTERM. Every answer is checked, and every stall."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from lab import processes
from lab.fleet import SMALL_PAIRS, loads
from lab.single_faults import UNDOING, wait_steady
from support import Download, talk
from support.faults import FaultTest


def frames_sent_again(lab):
    """By the clients' kernel, which is what a frame lost on its way to the service leads to."""
    lines = lab.run_on("clients", ["grep", "^TcpExt:", "/proc/net/netstat"]).stdout.splitlines()
    return int(dict(zip(*map(str.split, lines)))["TCPTimeouts"])


class SwitchoverTest(FaultTest):
    def stop(self, lab, machine):
        """Sends SIGTERM, and waits for the process to end."""
        process = lab.state().nodes[machine].process
        lab.fault(f"stop {machine}")
        processes.wait_until_gone([process], 10)


class Switchovers(SwitchoverTest):
    def test_twenty_in_a_row_keep_both_guests_and_the_protection(self):
        lab = self.start_lab()
        guests = {name: each["guest_pid"] for name, each in lab.status()["machines"].items()}
        with self.load(lab), Download(lab):
            for number in range(20):
                before = lab.wait_protected()
                report = lab.switch_over(("primary", "backup")[number // 2 % 2])
                self.assertEqual(report["epoch"], before["epoch"] + 1)
                self.assertEqual(report["primary"], before["backup"])
                self.assertEqual(report["backup"], before["primary"])
                self.assertGreater(report["stall_ms"], 0)
                time.sleep(0.1)
            for name, machine in lab.status()["machines"].items():
                self.assertEqual(machine["guest_pid"], guests[name])
            self.fail_over(lab)

        primary = lab.status()["primary"]
        for machine in guests:
            kinds = [event["kind"] for event in lab.report(machine, "history")["events"]]
            self.assertEqual(kinds[-22:], ["switchover"] * 20 + ["failover", "protected"])
        self.assertRegex(lab.abreast(primary, "history").stdout, r"Z +\d+ +failover +" + primary)
        found = lab.report(primary, "miscompares")["miscompares"]
        self.assertIn("the bytes differed", {each["cause"] for each in found})
        self.assertIn(found[-1]["peer"], lab.abreast(primary, "miscompares").stdout)

    def test_clients_that_miss_the_announcements_lose_nothing(self):
        lab = self.start_lab()
        with self.load(lab, trickle=0):
            lab.fault("lose-arp")
            before = frames_sent_again(lab)
            lab.switch_over()
            time.sleep(1)
            # Without relaying, nearly every connection would have timed out.
            self.assertLess(frames_sent_again(lab) - before, 20)

    def test_the_images_stay_equal_in_either_mode(self):
        for mode in ("lockstep", "periodic"):
            lab = self.start_lab(mode=mode, verify=True, cards=4096)
            with self.load_through_an_outage(lab, connections=50, rate=300, cards=4096, hw_share=0.05):
                for _ in range(3):
                    lab.switch_over()
                    lab.checkpoint()
            for machine in lab.status()["machines"].values():
                self.assertGreater(machine["images_verified_total"], 1)
                self.assertEqual(machine["images_differed_total"], 0)
            lab.command("down")

    def test_it_is_refused_with_the_reason(self):
        lab = self.start_lab()
        primary = lab.kill("backup")["primary"]
        result = lab.abreast(primary, "switchover")
        self.assertEqual(result.returncode, 1)
        self.assertIn("not protected: it has no backup", result.stderr)


class FaultsDuringOne(SwitchoverTest):
    """On a slow link a switchover lasts long enough to be hit. The simulator hits every step."""

    def strike(self, faults):
        lab = self.start_lab(link_rtt=20)
        with self.load(lab, hw_share=0), ThreadPoolExecutor() as pool:
            for action, role in faults:
                wait_steady(lab)
                before = lab.status()
                asking = pool.submit(lab.abreast, before["primary"], "switchover")
                time.sleep(delay_s := random.uniform(0, 0.08))
                print(f"{action} {role} after {delay_s:.3f} s")
                lab.fault(f"{action} {before[role]}")
                time.sleep(0.6)
                lab.fault(UNDOING[action])
                asking.result()
            lab.wait_protected()

    def test_the_old_primary_fails(self):
        self.strike((action, "primary") for action in UNDOING)

    def test_the_new_primary_fails(self):
        self.strike((action, "backup") for action in UNDOING)


class Stopping(SwitchoverTest):
    def test_a_rolling_restart_resets_nothing(self):
        lab = self.start_lab()
        with self.load(lab):
            for role in ("backup", "primary", "primary"):
                before = lab.wait_protected()
                self.stop(lab, before[role])
                now = lab.wait_new_epoch(before)
                self.assertEqual(now["reason"], "the backup was asked to stop")
                self.assertEqual(now["epoch"] - before["epoch"], 2 if role == "primary" else 1)
                lab.restart()

    def test_a_replica_does_not_leave_the_service_to_one_that_has_just_gone_mute(self):
        for sick, well in ("ab", "ba"):
            with self.subTest(sick=sick):
                lab = self.start_lab()
                connection = self.connect(lab)
                time.sleep(2)  # for the gateway to have answered many pings
                with self.load(lab):
                    lab.fault(f"mute {sick}")
                    lab.fault(f"stop {well}")
                    time.sleep(3)
                    talk.echo(connection)
                    self.assertEqual(lab.status()["primary"], well)
                    lab.fault("heal")

    def test_nor_does_an_idle_primary_hand_over_to_a_mute_backup(self):
        lab = self.start_lab()
        connection = self.connect(lab)
        time.sleep(2)
        lab.fault("mute b")
        lab.fault("stop a")
        time.sleep(4)
        status = lab.status()
        self.assertEqual((status["primary"], status["protected"]), ("a", False))
        self.assertNotIn("switchover", [event["kind"] for event in lab.report("a", "history")["events"]])
        talk.echo(connection)

    def test_a_lone_primary_serves_on_until_it_can_switch_over(self):
        lab = self.start_lab()
        with self.load(lab):
            primary = lab.kill("backup")["primary"]
            process = lab.state().nodes[primary].process
            processes.send([process], signal.SIGTERM)
            self.assert_serving(lab)
            self.assertIn("Asked to stop", lab.status()["note"])
            lab.fault("restart")
            processes.wait_until_gone([process], 10)
            self.assert_serving(lab)

    def test_a_fleet_switches_over_and_replaces_a_machine_that_is_stopped(self):
        lab = self.start_lab(pairs=1, spares=2, cards=4096, set=SMALL_PAIRS)
        options = {"connections": 50, "rate": 300, "hw_share": 0.01, "cards": 4096, "warm_up": 0.3}
        with loads(lab, lab.state().services, lambda _: options):
            primary = lab.switch_over()["primary"]
            self.stop(lab, primary)
            self.stop(lab, lab.wait_protected()["spares"][0])
            events = lab.report(lab.status()["primary"], "history")["events"]
            kinds = [event["kind"] for event in events[-4:]]
            self.assertEqual(kinds, ["switchover", "switchover", "alone", "protected"])
