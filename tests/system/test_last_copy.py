"""Nothing of Abreast's own doing ends the replica that has the only copy of the state."""

import os
import pty
import re
import resource
import signal
import socket
import sys
import tempfile
import time
from pathlib import Path

from lab import power, processes
from lab.fleet import SMALL_PAIRS
from lab.layout import SERVICE_PORT
from lab.single_faults import wait_steady
from lab.state import State
from support import SystemTest, talk

# Runs a command as a shell runs its job, with the terminal that is named first.
AT_TERMINAL = """
import os, sys
os.set_inheritable(os.open(sys.argv[1], os.O_RDWR), True)
os.execvp(sys.argv[2], sys.argv[2:])
"""


class LastCopyTest(SystemTest):
    """The state is a client's connection, which only a replica that has it can answer."""

    cores = 3

    def start_alone(self, wrapper=(), **options):
        """Leaves machine a serving alone, run by `wrapper`, and b down."""
        lab = self.start_lab(unstarted=True, **options)
        with State.edit(lab.layout) as state:
            state.nodes["a"].command[:0] = wrapper
        lab.restart()
        self.client = self.connect(lab, timeout_s=10)
        self.assert_state_lives()
        self.assertEqual(lab.kill("backup")["primary"], "a")
        return lab

    def assert_state_lives(self):
        talk.echo(self.client)


class Terminal(LastCopyTest):
    def test_ctrl_c_ends_a_lone_primary_only_once_another_has_the_state(self):
        keyboard, terminal = pty.openpty()
        lab = self.start_alone([sys.executable, "-c", AT_TERMINAL, os.ttyname(terminal)])
        replica = lab.state().nodes["a"].process
        os.write(keyboard, b"\x03")
        lab.wait_for("a warning", lambda _: "SIGKILL ends it at once" in lab.log("a"))
        self.assert_state_lives()
        lab.fault("restart")
        lab.wait_for("its end", lambda _: not processes.is_alive(replica), 20)
        self.assert_state_lives()


class Shortages(LastCopyTest):
    """Each limit starts too low for any of a join, and is raised until the join has it all."""

    cores = 8  # With fewer, a join finds the stacks for its threads within the lowest limit.

    def raise_until_joined(self, lab, kind, limits, may_fit=False):
        pid = lab.state().nodes["a"].process[0]
        most = resource.prlimit(pid, kind)[1]
        resource.prlimit(pid, kind, (limits[0], most))
        lab.fault("restart")
        lab.wait_for(
            "the reason",
            lambda now: re.search("could not join|can join", lab.log("a")) or (may_fit and now["protected"]),
        )
        for limit in limits:
            resource.prlimit(pid, kind, (limit, most))
            time.sleep(0.4)  # for a few tries
            self.assert_state_lives()
        resource.prlimit(pid, kind, (most, most))
        lab.wait_protected(20)
        self.assertNotIn("the whole image", lab.log("a"))  # a slower way would stay for good
        lab.kill("primary")
        self.assert_state_lives()

    def start_never_joined(self, may_fit=False, **options):
        """A first join needs the most: it also sets up the tracking of writes."""
        # Saving, also for a keeper, has threads of its own. No stack of a helper's, or of one that has ended, may be left for a join.
        leaves_no_stack = not may_fit
        lab = self.start_lab(unstarted=True, **({"set": ["machine.spin_us=0"]} if leaves_no_stack else options))
        with State.edit(lab.layout) as state:
            if leaves_no_stack:
                state.nodes["a"].environment["GLIBC_TUNABLES"] = "glibc.pthread.stack_cache_size=0"
            power.restart(state, ["a", "k"])
        lab.wait_for("the service", lambda now: now["serving"])
        self.client = self.connect(lab, timeout_s=10)
        return lab, Path("/proc", str(lab.state().nodes["a"].process[0]))

    def test_a_lone_primary_that_is_short_of_descriptors_serves_on(self):
        lab, process = self.start_never_joined()
        used = len(list((process / "fd").iterdir()))
        self.raise_until_joined(lab, resource.RLIMIT_NOFILE, range(used + 2, used + 18))

    def bytes_of(self, process, field):
        return int(re.search(rf"{field}:\s*(\d+)", (process / "status").read_text())[1]) << 10

    def test_so_does_one_that_is_short_of_addresses(self):
        lab, process = self.start_never_joined()
        used, image = self.bytes_of(process, "VmSize"), (16 << 40) - (1 << 30)
        limits = [used, *(used + image + (mib << 20) for mib in (1, 4, 8, 16, 32, 64, 128))]
        self.raise_until_joined(lab, resource.RLIMIT_AS, limits)

    def test_so_does_one_that_has_no_memory_for_another_thread(self):
        lab, process = self.start_never_joined()
        used = self.bytes_of(process, "VmData")
        limits = [used + (mib << 20) for mib in (0, 1, 4, 9, 17, 25, 33, 41, 49)]
        self.raise_until_joined(lab, resource.RLIMIT_DATA, limits)

    def test_with_storage_a_joiner_does_not_cost_it_the_thread_that_saves(self):  # bug 1020
        lab, process = self.start_never_joined(may_fit=True, storage=None, set=["machine.spin_us=20"])  # so it has helpers
        self.raise_until_joined(lab, resource.RLIMIT_DATA, [self.bytes_of(process, "VmData")] * 3, may_fit=True)


class LockedMemory(LastCopyTest):
    def test_more_cores_than_it_has_whole_fault_logs_for_are_protected(self):
        # Beside the limit, Linux allows each user 516 KiB for each processor. A whole log has 4 MiB.
        cores = min(os.cpu_count() // 8 + 3, 32)
        limited = ["prlimit", f"--memlock={8 << 20}", "setpriv", "--bounding-set=-ipc_lock"]
        lab = self.start_alone(limited, cores=cores, set=["machine.spin_us=0"])
        lab.restart(20)
        lab.kill("primary")
        self.assert_state_lives()


class StoppedGuest(LastCopyTest):
    def test_a_backup_keeps_it_while_it_waits_to_take_over(self):
        lab = self.start_lab()
        self.client = self.connect(lab, timeout_s=15)
        self.assert_state_lives()
        backup = lab.status()["backup"]
        for fault in ("pause arbiter", "kill primary", f"pause-guest {backup}"):
            lab.fault(fault)
        time.sleep(1.5)
        lab.fault("resume")
        self.assert_state_lives()


class FleetAgent(LastCopyTest):
    def test_a_lone_replica_outlives_it_and_is_given_a_backup_by_the_next(self):
        lab = self.start_lab(pairs=1, cards=4096, set=SMALL_PAIRS)
        with lab.inside("clients"):
            address = lab.state().services["pair1"], SERVICE_PORT
            self.client = self.enterContext(socket.create_connection(address, 10))
        primary = lab.kill("backup")["primary"]
        agent, replica, *_ = processes.family(lab.state().nodes[primary].process)
        processes.send([agent], signal.SIGKILL)
        processes.wait_until_gone([agent], 10)
        self.assert_state_lives()
        with State.edit(lab.layout) as state:
            power.start(state, primary)  # as systemd would, with no reboot
        lab.fault("restart")
        lab.wait_for("its handing over", lambda _: not processes.is_alive(replica), 30)
        lab.wait_protected(30)
        self.assert_state_lives()


class UnlikeJoiner(LastCopyTest):
    def restart_without(self, lab, machine, folder):
        with State.edit(lab.layout) as state:
            script = f'mount -t tmpfs none {folder} && exec "$@"'
            state.nodes[machine].command[:0] = ["sh", "-c", script, "sh"]
        lab.fault("restart")

    def never_enters_the_record(self, mode):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        (folder / "rates").write_bytes(bytes(2 << 20))  # too large to be copied into the image
        lab = self.start_lab(guest=["tests/file_server"], mode=mode, set=["guest.files_mib=1"])
        client = self.connect(lab, port=7000)
        client.sendall(f"open {folder}/rates\n".encode())
        self.assertEqual(client.recv(100), b"ok\n")
        primary = lab.kill("backup")["primary"]
        joiner, earlier = "b" if primary == "a" else "a", len(lab.log(primary))
        self.restart_without(lab, joiner, folder)
        lab.wait_for("its refusal", lambda _: "cannot be the twin" in lab.log(joiner))
        self.assertNotIn("enters the record", lab.log(primary)[earlier:])

    def test_a_primary_that_once_missed_a_file_is_a_twin_after_a_switchover(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        with (folder / "rates").open("wb") as rates:
            rates.truncate(160 << 20)  # so that the image has no room for a copy
        settings = ["guest.files_mib=1", "guest.memory_mib=128"]
        lab = self.start_lab(guest=["tests/file_server"], mode="periodic", set=settings)
        client = self.connect(lab, timeout_s=20, port=7000)
        other = lab.kill("backup")["primary"]
        lacking = "b" if other == "a" else "a"
        self.restart_without(lab, lacking, folder)
        wait_steady(lab)
        before = lab.status()
        # Without etcd the backup can't be dropped, so it takes over with its verdict on the file.
        lab.fault("pause arbiter")
        client.sendall(f"open {folder}/rates\n".encode())
        time.sleep(2)
        for words in (f"kill {other}", "resume"):
            lab.fault(words)
        lab.wait_new_epoch(before)
        self.assertTrue(client.recv(100))
        client.sendall(b"close\n")
        self.assertTrue(client.recv(100))
        lab.restart()
        wait_steady(lab)
        lab.output_of(other, "switchover")
        wait_steady(lab)
        self.assertNotIn("cannot be the twin", lab.log(lacking))

    def test_one_that_lacks_an_open_file_never_enters_the_record(self):
        self.never_enters_the_record("lockstep")

    def test_nor_in_periodic_mode(self):
        self.never_enters_the_record("periodic")
