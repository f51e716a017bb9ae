"""Threads that never wait: a pair lives with them, unless only its primary has one."""

import os
import select
import tempfile
import time
from pathlib import Path

from support import own_bugs
from support.servers import Repeating, ServerTest

PORT = 7000


class Threads(ServerTest):
    def start_threaded(self, *arguments, **options):
        return self.start_server(["tests/threaded_server", *arguments], verify=True, **options)

    def asker(self, lab):
        connection = self.connect(lab, port=PORT)
        answers = self.enterContext(connection.makefile())

        def ask(command):
            connection.sendall(f"{command}\n".encode())
            return answers.readline().strip()

        return ask

    def make_file(self, lab):
        """In the guest alone. Gives its path."""
        path = Path(self.enterContext(tempfile.TemporaryDirectory()), "kept")
        path.parent.chmod(0o777)
        self.assertEqual(self.asker(lab)(f"make {path}"), "made")
        return path

    def assert_restart_ends_hang(self, lab, path, waiter):
        """A hang that has been copied over the sound twin costs no more than one server's would."""
        self.assertEqual(select.select([waiter], [], [], 0.5)[0], [], "The server does not hang.")
        own_bugs.restart(lab)
        self.assertRaises(ConnectionResetError, waiter.recv, 100)
        ask = self.asker(lab)
        self.assertEqual([ask(f"has {path}"), ask("sow"), ask("reap")], ["yes", "sow", "reap"])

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
        self.hang_primary_by("oversleep", self.start_threaded())

    def test_and_one_whose_worker_is_never_told_of_its_job(self):
        lab = self.start_threaded()
        self.assertEqual(self.asker(lab)("delegate"), "delegate")
        time.sleep(1.5)  # so that only the next job tells of the worker
        self.hang_primary_by("delegate", lab)

    def test_and_one_that_waits_for_its_own_read_lock_on_several_cores(self):
        self.hang_primary_by("upgrade", self.start_threaded(cores=2, set=["machine.spin_us=0"]))

    def test_and_one_that_deadlocks_only_after_its_answer_is_missed(self):
        self.hang_primary_by("later", self.start_threaded())

    def test_but_not_one_that_answers_a_little_later(self):
        lab = self.start_threaded()
        ask, before = self.asker(lab), lab.status()
        self.light_fuse(before, int(ask("fuse")))
        self.assertEqual(ask("dawdle"), "dawdle")
        now = lab.status()
        self.assertEqual((now["protected"], now["epoch"]), (True, before["epoch"]))

    def test_nor_one_whose_writer_waits_for_room(self):
        """Twins wake at different ACKs, and the bytes that would make room wait for the disks."""
        lab = self.start_server(["tests/threaded_server"], storage=None, cores=3, set=["machine.spin_us=0"])
        before, reader = lab.status(), self.connect(lab, port=PORT)
        self.connect(lab, port=PORT).sendall(b"await\n")  # so that the server could hang unseen
        reader.sendall(b"pour 1000000\n")
        with reader.makefile("rb") as stream:
            for _ in range(50):
                self.assertEqual(stream.read(1 << 20).count(b"x"), 1 << 20)
        self.assertEqual(lab.status()["epoch"], before["epoch"])

    def test_in_periodic_mode_a_second_deadlock_is_not_taken_for_a_long_request(self):
        lab = self.start_threaded(mode="periodic")
        ask = self.asker(lab)
        address = int(ask("fuse"))
        for _ in range(2):
            before = lab.wait_protected()
            # A checkpoint would copy the fuse, so the request must be in the very next one.
            time.sleep(0.5)
            self.light_fuse(before, address)
            self.assertEqual(ask("deadlock"), "deadlock")
            self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])

    def test_in_periodic_mode_a_missed_wake_up_takes_a_restart_which_keeps_the_files(self):
        lab = self.start_threaded(mode="periodic")
        path, before = self.make_file(lab), lab.status()
        self.light_fuse(before, int(self.asker(lab)("fuse")))
        (sleeper := self.connect(lab, port=PORT)).sendall(b"oversleep\n")
        self.assert_restart_ends_hang(lab, path, sleeper)

    def test_there_a_primary_that_only_waits_for_another_client_stays(self):
        """Until the other comes, its guest does just what the last test's does."""
        lab = self.start_threaded(mode="periodic")
        before, waiter = lab.status(), self.connect(lab, port=PORT)
        waiter.sendall(b"await\n")
        time.sleep(1.5)
        self.assertEqual(self.asker(lab)("post"), "post")
        self.assertEqual(waiter.recv(100), b"await\n")
        self.assertEqual(lab.status()["primary"], before["primary"])

    def test_in_periodic_mode_a_primary_that_nothing_can_wake_steps_down(self):
        lab = self.start_threaded("alone", mode="periodic")
        ask, before = self.asker(lab), lab.status()
        address = int(ask("fuse"))
        time.sleep(0.5)  # A checkpoint would copy the fuse, so the request must be in the next.
        self.light_fuse(before, address)
        self.assertEqual(ask("oversleep"), "oversleep")
        self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])

    def test_a_thread_that_hangs_before_any_client_needs_it_is_not_copied(self):
        lab = self.start_threaded()
        ask, reaper = self.asker(lab), self.connect(lab, port=PORT)
        self.light_fuse(lab.status(), int(ask("fuse")))
        ask("sow")
        lab.checkpoint(overwrite=False)
        reaper.sendall(b"reap\n")
        self.assertTrue(select.select([reaper], [], [], 2)[0], "The client had no answer.")

    def test_one_that_a_switchover_has_copied_takes_a_restart_which_keeps_the_files(self):
        lab = self.start_server(["tests/threaded_server"], storage=None)
        path = self.make_file(lab)
        ask, reaper = self.asker(lab), self.connect(lab, port=PORT)
        before = lab.status()
        self.light_fuse(before, int(ask("fuse")))
        ask("sow")
        lab.output_of(before["primary"], "switchover", "--yes")
        reaper.sendall(b"reap\n")
        self.assert_restart_ends_hang(lab, path, reaper)

    def test_so_does_one_that_differing_answers_have_had_copied(self):
        lab = self.start_threaded()
        path = self.make_file(lab)
        ask, reaper = self.asker(lab), self.connect(lab, port=PORT)
        self.light_fuse(lab.status(), int(ask("fuse")))
        ask("sow")
        ask("lit")
        reaper.sendall(b"reap\n")
        self.assert_restart_ends_hang(lab, path, reaper)

    def test_and_one_that_was_copied_for_a_path_that_a_program_has_made_too(self):
        lab = self.start_server(["tests/threaded_server"], storage=None)
        ask, reaper = self.asker(lab), self.connect(lab, port=PORT)
        path, contested = self.make_file(lab), self.make_file(lab)
        self.light_fuse(lab.status(), int(ask("fuse")))
        ask("sow")
        contested.touch()
        time.sleep(1.5)  # the guest looks once a second
        reaper.sendall(b"reap\n")
        self.assert_restart_ends_hang(lab, path, reaper)

    def test_the_checkpoints_that_storage_takes_do_not_copy_such_a_thread(self):
        lab = self.start_server(["tests/threaded_server"], storage="checkpoint")
        ask, reaper = self.asker(lab), self.connect(lab, port=PORT)
        self.light_fuse(lab.status(), int(ask("fuse")))
        ask("sow")
        reaper.sendall(b"reap\n")
        self.assertTrue(select.select([reaper], [], [], 2)[0], "The client had no answer.")

    def test_nor_is_it_copied_because_the_twins_have_drifted_apart(self):
        self.hang_and_drift(storage="none")

    def test_nor_with_storage_because_the_twins_have_drifted_apart(self):
        self.hang_and_drift(storage=None)

    def test_nor_is_a_missed_wake_up(self):
        self.hang_and_drift(storage=None, commands=["hire", "order"])

    def hang_and_drift(self, storage, commands=("sow",)):
        lab = self.start_server(["tests/threaded_server"], storage=storage)
        ask, reaper = self.asker(lab), self.connect(lab, port=PORT)
        status, address = lab.status(), int(ask("fuse"))
        self.light_fuse(status, address)
        for command in commands:
            ask(command)
        ask("drift")
        with open(f"/proc/{status['guest_pid']}/mem", "rb", buffering=0) as memory:
            while os.pread(memory.fileno(), 1, address) != b"\0":
                time.sleep(0.05)
        lab.checkpoint(overwrite=False)  # By its end the backup has seen all of the drift.
        reaper.sendall(b"reap\n")
        self.assertTrue(select.select([reaper], [], [], 10)[0], "The client had no answer.")

    def test_drift_is_undone_while_the_threads_of_both_twins_wait_alike(self):
        lab = self.start_server(["tests/threaded_server"], storage=None)
        ask, status = self.asker(lab), lab.status()
        address = int(ask("drifted"))
        self.light_fuse(status, int(ask("fuse")))
        ask("drift")
        # Only a checkpoint can set that flag in the twin.
        with open(f"/proc/{status['machines'][status['backup']]['guest_pid']}/mem", "rb", buffering=0) as memory:
            lab.wait_for("an install", lambda _: os.pread(memory.fileno(), 1, address) == b"\1", 10)

    def test_a_job_that_ends_later_on_the_primary_and_then_sleeps_costs_no_failover(self):
        lab = self.start_server(["tests/threaded_server"], storage=None)
        ask, before = self.asker(lab), lab.status()
        with self.counting(lab):
            self.light_fuse(before, int(ask("fuse")))
            ask("keep house")
            time.sleep(6)
        self.assertEqual(lab.status()["epoch"], before["epoch"])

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
