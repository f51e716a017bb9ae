"""Threads that never wait: a pair lives with them, unless only its primary has one."""

import time

from support.servers import Repeating, ServerTest

PORT = 7000


class Threads(ServerTest):
    def start_threaded(self):
        return self.start_server(["tests/threaded_server"], verify=True)

    def asker(self, lab):
        connection = self.connect(lab, port=PORT)
        answers = self.enterContext(connection.makefile())

        def ask(command):
            connection.sendall(f"{command}\n".encode())
            return answers.readline().strip()

        return ask

    def counting(self, lab):
        ask = self.asker(lab)
        return Repeating(lambda step: self.assertEqual(int(ask("count").split()[1]), step + 1))

    def test_spinners_and_a_guard_page_go_through_the_ordeal(self):
        lab = self.start_threaded()
        ask, spins = self.asker(lab), [0]

        def touch(step):
            """The page is written only between changes of its protection, and must be tracked."""
            self.assertEqual(ask("unguard"), "unguard")
            self.assertEqual(int(ask("touch")) % 256, (step + 1) % 256)
            self.assertEqual(ask("guard"), "guard")
            spins.append(int(ask("spins")))  # never the same in twins
            self.assertGreaterEqual(spins[-1], spins[-2])

        ask("spin")
        ask("spin")
        with self.counting(lab) as counter, Repeating(touch) as toucher:
            self.ordeal(lab, counter.progress, toucher.progress, lambda: spins[-1])

    def test_a_primary_with_a_thread_that_hangs_steps_down_for_its_twin(self):
        self.hang_primary_by("risk", self.start_threaded())

    def test_so_does_one_that_deadlocks(self):
        self.hang_primary_by("deadlock", self.start_threaded())

    def test_and_one_that_has_forgotten_to_unlock_a_mutex(self):
        self.hang_primary_by("forget", self.start_threaded())

    def test_and_one_whose_thread_has_missed_its_wake_up(self):
        lab = self.start_threaded()
        before = lab.status()
        self.light_fuse(before, int(self.asker(lab)("fuse")))
        self.connect(lab, port=PORT).sendall(b"oversleep\n")
        with self.known_bug(6):
            self.assertEqual(lab.wait_new_epoch(before, 2)["primary"], before["backup"])

    def light_fuse(self, status, address):
        """In the primary's guest alone."""
        with open(f"/proc/{status['guest_pid']}/mem", "r+b", buffering=0) as memory:
            memory.seek(address)
            memory.write(b"\1")

    def hang_primary_by(self, command, lab):
        ask = self.asker(lab)
        address, before = int(ask("fuse")), lab.status()
        with self.counting(lab) as counter:
            self.light_fuse(before, address)
            began = time.monotonic()
            self.assertEqual(ask(command), command)
            self.assertLess(time.monotonic() - began, 2)
            self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])
            self.assert_progress("the failover", counter.progress)

    def test_a_long_command_costs_no_failover(self):
        lab = self.start_threaded()
        ask, before = self.asker(lab), lab.status()
        waiter = self.connect(lab, port=PORT)
        with self.counting(lab) as counter:
            waiter.sendall(b"wait\n")
            time.sleep(0.5)
            lab.checkpoint()
            self.assert_progress("a checkpoint", counter.progress)
            time.sleep(0.5)
            ask("stop")
            self.assertEqual(waiter.recv(100), b"wait\n")
        now = lab.status()
        self.assertEqual((now["protected"], now["epoch"]), (True, before["epoch"]))
