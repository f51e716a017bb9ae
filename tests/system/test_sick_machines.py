"""One machine is sick, and then it dies. The other two must have all that clients were told."""

import contextlib
import os
import re
import signal
import time

from lab.layout import FRONT, LINK, LINK_PORT, port
from lab.single_faults import wait_steady
from support import ALONE
from support.faults import FaultTest
from test_keepers import released_alone


class SickMachine(FaultTest):
    def drop(self, lab, *rules):
        chain = "chain passing { type filter hook forward priority 0; %s; }" % "; ".join(rules)
        self.assert_succeeds(lab.run_on("switch", ["nft", f"table bridge sick {{ {chain}; }}"]))

    def outlive(self, role, sicken):
        """The load checks each answer, and that none took over 2 s."""
        lab = self.start_lab()
        with self.load(lab):
            wait_steady(lab)
            before = lab.status()
            sick, well = before[role], before["primary" if role == "backup" else "backup"]
            sicken(lab, sick)
            self.assertEqual(lab.wait_new_epoch(before)["primary"], well)
            lab.fault(f"kill {sick}")
            time.sleep(1)

    def fail_card(self, lab, machine):
        ports = f'{{ "{port(machine, FRONT)}", "{port(machine, LINK)}" }}'
        self.drop(lab, f"iifname {ports} drop", f"oifname {ports} drop")

    def filter_ip(self, side):
        return lambda lab, name: self.drop(lab, f'{side} "{port(name, FRONT)}" ether type ip drop')

    def test_the_primarys_card_fails(self):
        self.outlive("primary", self.fail_card)

    def test_the_primarys_card_passes_only_arp(self):
        def filter_card(lab, machine):
            ports = f'{{ "{port(machine, FRONT)}", "{port(machine, LINK)}" }}'
            self.drop(lab, *(f"{side} {ports} ether type ip drop" for side in ("iifname", "oifname")))

        self.outlive("primary", filter_card)

    def test_the_backups_card_fails(self):
        self.outlive("backup", self.fail_card)

    def slow_down(self, lab, machine, mbit=5, only_inward=False):
        for network in (FRONT, LINK):
            ends = (machine, network), ("switch", port(machine, network))
            for node, device in ends[1:] if only_inward else ends:
                shaper = f"tc qdisc replace dev {device} root tbf rate {mbit}mbit burst 16k limit 64k"
                self.assert_succeeds(lab.run_on(node, shaper.split()))

    def test_the_primarys_card_falls_back_to_a_low_speed(self):
        self.outlive("primary", self.slow_down)

    def lose_in_two_steps(self, lab, sicken, **load):
        """Whichever replica has won meanwhile, the load checks that all it was told outlasts the sick primary."""
        with self.load_through_an_outage(lab, trickle=0, patience=60, **load):
            wait_steady(lab)
            before = lab.status()
            sicken(before)
            self.assertEqual(released_alone(lab.status()), 0)
            lab.fault(f"kill {before['primary']}")
            lab.fault(f"wipe {before['primary']}")
            lab.wait_for("the other", lambda now: now["serving"] and now["primary"] == before["backup"])

    def lose_when_slow(self, lab, mark=contextlib.nullcontext(), **how):
        def sicken(before):
            self.slow_down(lab, before["primary"], **how)
            until = time.monotonic() + 3
            with mark:
                self.assertEqual(lab.wait_new_epoch(before, 3)["primary"], before["backup"])
            time.sleep(max(0, until - time.monotonic()))

        self.lose_in_two_steps(lab, sicken, rate=5000)

    def test_the_primarys_card_is_slow_only_on_the_way_in(self):
        self.lose_when_slow(self.start_lab(storage=None), self.known_bug(107), mbit=3, only_inward=True)

    def test_the_primarys_card_is_slow_under_an_overlay(self):
        self.lose_when_slow(self.start_lab(storage=None, routed=True), self.known_bug(107))

    def lose_with_link_port(self, which):
        def sicken(before):
            rule = f'"{port(before["primary"], LINK)}" {which} drop'
            self.drop(lab, f"iifname {rule}", f"oifname {rule}")
            lab.wait_new_epoch(before, timeout_s=20)
            self.assert_serving(lab)

        lab = self.start_lab()
        self.lose_in_two_steps(lab, sicken)

    def test_a_primary_whose_link_port_alone_loses_frames_is_not_left_with_the_only_state(self):
        self.lose_with_link_port("numgen random mod 100 < 70")

    def test_nor_one_whose_link_port_alone_is_dead(self):
        """In the last test chance decides who gives up first. Here it is always the primary."""
        self.lose_with_link_port("")

    def test_an_idle_connection_of_the_link_that_is_reset_is_noticed(self):
        def received_by_port():
            listing = lab.run_on(first["backup"], f"ss -Htni dport = :{LINK_PORT}".split()).stdout
            return dict(re.findall(r":(\d+) +\S+\s+.*bytes_received:(\d+)", listing))

        lab = self.start_lab()
        first = lab.wait_protected()
        # The seats' lines go to the same port, but outlast a join.
        earlier = received_by_port()
        replica = lab.state().nodes[first["backup"]].process[0]
        os.kill(replica, signal.SIGSTOP)
        lab.wait_new_epoch(first)
        os.kill(replica, signal.SIGCONT)
        before = lab.wait_protected()
        links = {number: int(received) for number, received in received_by_port().items() if number not in earlier}
        lab.run_on(before["backup"], f"ss -Kt sport = :{min(links, key=links.get)}".split())
        lab.wait_new_epoch(before)
        lab.wait_protected()

    def test_the_primary_hears_arp_but_no_ip(self):
        self.outlive("primary", self.filter_ip("oifname"))

    def test_the_primary_sends_arp_but_no_ip(self):
        self.outlive("primary", self.filter_ip("iifname"))

    def test_a_backup_that_is_held_up_for_a_moment_keeps_its_place(self):
        lab = self.start_lab()
        with self.load(lab):
            wait_steady(lab)
            before = lab.status()
            replica = lab.state().nodes[before["backup"]].process[0]
            os.kill(replica, signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(replica, signal.SIGCONT)
            time.sleep(0.5)
            self.assertEqual(lab.status()["epoch"], before["epoch"])
            lab.kill("primary")

    def test_a_backup_that_hears_arp_but_no_ip_is_no_protection(self):
        lab = self.start_lab()
        self.filter_ip("oifname")(lab, lab.wait_protected()["backup"])
        lab.wait_for("the obstacle", lambda status: status["obstacle"] == "backup_cut_off")


class WrongVerdictOfTwoMachines(FaultTest):
    """The primary's link port is dead, so it puts its sound backup out. Then it loses power."""

    def outlive(self, lab, while_off=lambda machine: None):
        with self.load_through_an_outage(lab, trickle=0):
            wait_steady(lab)
            before = lab.status()
            sick = before["primary"]
            self.assert_succeeds(lab.run_on("switch", ["ip", "link", "set", port(sick, LINK), "nomaster"]))
            lab.wait_for("a verdict", lambda now: now["epoch"] > before["epoch"])
            time.sleep(0.5)
            lab.fault(f"kill {sick}")
            while_off(sick)
            self.assert_succeeds(lab.run_on("switch", ["ip", "link", "set", port(sick, LINK), "master", LINK]))
            lab.fault("restart")
            lab.wait_protected(30)

    def test_with_storage_nothing_is_lost_if_its_disk_comes_back(self):
        self.outlive(self.start_lab(storage=None))

    def test_a_pair_that_pauses_loses_nothing_even_with_that_disk(self):
        lab = self.start_lab(storage=None, set="service.when_alone=pause")
        self.outlive(lab, lambda machine: lab.fault(f"wipe {machine}"))


class BothStutter(FaultTest):
    cores = ALONE

    def test_the_main_load_stalls_no_longer_than_the_bound(self):
        lab = self.start_lab(inject="stack")
        machines = lab.wait_protected()["machines"]
        pids = [lab.state().nodes[name].process[0] for name in "ab"]
        pids += [machines[name]["guest_pid"] for name in "ab"]
        with self.known_bug(136), self.load(lab, connections=5000, rate=60_000, hw_share=0.001):
            for _ in range(50):
                for number, seconds in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.02):
                    for pid in pids:
                        with contextlib.suppress(ProcessLookupError):  # a guest that was put out
                            os.kill(pid, number)
                    time.sleep(seconds)
