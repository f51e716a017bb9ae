"""Signals that nobody meant for Abreast end neither a guest nor a replica, on either machine."""

import os
import signal
import time

from lab import processes
from lab.single_faults import wait_steady
from support.faults import FaultTest

EVERY = set(range(1, signal.NSIG)) - {signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT}
# The first two ask `abreast` to stop, and the others are a part of any process's life.
EXPECTED_BY_ABREAST = {signal.SIGTERM, signal.SIGINT, signal.SIGCHLD, signal.SIGWINCH}


def guests_of(status):
    return [status["machines"][status[role]]["guest_pid"] for role in ("primary", "backup")]


class StraySignals(FaultTest):
    def assert_nothing_changed(self, lab, before):
        now = lab.status()
        self.assertEqual(
            (now["protected"], now["epoch"], guests_of(now)),
            (True, before["epoch"], guests_of(before)),
        )

    def wait_for_lines(self, lab, numbers, ending):
        lines = [f"Signal {number} (" for number in numbers]

        def all_logged(name):
            found = "".join(line for line in lab.log(name).splitlines() if ending in line)
            return all(line in found for line in lines)

        lab.wait_for("a line for each signal", lambda _: all_logged("a") and all_logged("b"))

    def test_every_one_is_logged_and_ends_nothing(self):
        lab = self.start_lab()
        with self.load(lab):
            wait_steady(lab)
            before = lab.status()
            for number in EVERY:
                for guest in guests_of(before):
                    os.killpg(guest, number)
            self.wait_for_lines(lab, EVERY, "to the guest was ignored")
            self.assert_nothing_changed(lab, before)

            replicas = [lab.state().nodes[name].process for name in "ab"]
            for number in EVERY - EXPECTED_BY_ABREAST:
                processes.send(replicas, number)
            libcs_own = {32, 33}
            self.wait_for_lines(lab, EVERY - EXPECTED_BY_ABREAST - libcs_own, "ignored. SIGTERM")
            self.assert_nothing_changed(lab, before)
            self.fail_over(lab)

    def test_also_one_that_comes_while_the_runtimes_own_timer_waits(self):
        lab = self.start_lab(mode="solo")
        guest = lab.status()["machines"]["a"]["guest_pid"]
        os.kill(guest, signal.SIGSTOP)
        time.sleep(0.2)  # that timer goes off at least every 0.1 s
        os.kill(guest, signal.SIGVTALRM)
        os.kill(guest, signal.SIGCONT)
        lab.wait_for("its line", lambda _: f"Signal {signal.SIGVTALRM.value} (" in lab.log("a"))

    def test_stopping_both_guests_for_a_while_loses_nothing(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab):
            wait_steady(lab)
            guests = [processes.identify(pid) for pid in guests_of(lab.status())]
            processes.send(guests, signal.SIGSTOP)
            time.sleep(3)
            processes.send(guests, signal.SIGCONT)
            wait_steady(lab)
            self.assert_serving(lab)

    def test_asking_every_process_of_both_machines_to_stop_leaves_the_state(self):
        lab = self.start_lab()
        with self.load(lab):
            for number in (signal.SIGTERM, signal.SIGINT):
                wait_steady(lab)
                before = lab.status()
                nodes = lab.state().nodes
                everyone = [each for name in "ab" for each in processes.family(nodes[name].process)]
                processes.send(everyone, number)
                lab.wait_new_epoch(before)
                time.sleep(1)
                self.assert_serving(lab)
                # `restart` passes over a process that is still dying.
                processes.wait_until_gone([nodes[before["backup"]].process], 10)
                lab.restart()
                # The lone primary has been waiting for a backup to switch over to.
                lab.wait_for("its end", lambda _: not any(map(processes.is_alive, everyone)))
                lab.restart()
