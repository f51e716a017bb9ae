"""A replica that has just joined is ready for work, however crowded its machine is."""

import contextlib
import os
import re
import threading
from pathlib import Path

from lab.state import State
from support import SystemTest

MIB = 1 << 20


class StarvedJoiner(SystemTest):
    """The threads that find memory ahead of a resync may get little of a processor."""

    cores = 4

    def populators(self, pid):
        found = set()
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                if (thread / "comm").read_text() == "populate\n":
                    found.add(int(thread.name))
        return found

    @contextlib.contextmanager
    def starving(self, pid, core):
        """Gives the set of that process's populators, each of which is made the last on `core`."""
        caught, ended = set(), threading.Event()

        def catch():
            while not ended.wait(0.002):
                for thread in self.populators(pid) - caught:
                    with contextlib.suppress(OSError):
                        os.sched_setaffinity(thread, {core})
                        os.setpriority(os.PRIO_PROCESS, thread, 19)
                        caught.add(thread)

        catcher = threading.Thread(target=catch)
        catcher.start()
        try:
            yield caught
        finally:
            ended.set()
            catcher.join()

    def kill_backup_of_large_server(self):
        lab = self.start_lab(guest=["tests/memory_server"], set=["guest.memory_mib=256"])
        client = self.connect(lab, timeout_s=20, port=7000)
        client.sendall(b"fill\n")
        self.assertGreater(int(client.recv(100)), 200)
        joiner = lab.wait_protected(20)["backup"]
        lab.kill(joiner)
        return lab, joiner

    def test_no_thread_that_locks_its_guests_addresses_has_a_lower_priority_than_the_guest(self):
        """Or the guest's first `mprotect` waits until a crowded machine has nothing else to do."""
        lab, joiner = self.kill_backup_of_large_server()
        lab.fault("restart")
        pid, nice_values = lab.state().nodes[joiner].process[0], set()

        def has_joined(status):
            for thread in self.populators(pid):
                with contextlib.suppress(OSError):
                    nice_values.add(os.getpriority(os.PRIO_PROCESS, thread))
            return status["protected"]

        guest = lab.wait_for("protection", has_joined, 30)["machines"][joiner]["guest_pid"]
        self.assertLessEqual(nice_values, {os.getpriority(os.PRIO_PROCESS, guest)})

    def test_nothing_of_its_resync_goes_on_once_clients_wait_for_it(self):
        lab, joiner = self.kill_backup_of_large_server()
        # Linux may share out cores by session, so the hog is in the joiner's.
        core, busy = max(os.sched_getaffinity(0)), Path(self.folder, "busy")
        busy.touch()
        hog = f"taskset -c {core} sh -c 'while [ -e {busy} ]; do :; done' & exec \"$@\""
        with State.edit(lab.layout) as state:
            state.nodes[joiner].command[:0] = ["sh", "-c", hog, "sh"]
        lab.fault("restart")
        pid = lab.state().nodes[joiner].process[0]
        with self.starving(pid, core) as starved:
            guest = lab.wait_protected(30)["machines"][joiner]["guest_pid"]

        def mapped_bytes():
            status = Path(f"/proc/{guest}/status").read_text()
            return sum(int(kib) << 10 for kib in re.findall(r"RssShmem:\s*(\d+)", status))

        with contextlib.suppress(OSError):  # A guest that has gone does nothing more.
            before = mapped_bytes()
            busy.unlink()
            lab.wait_for("their end", lambda _: not starved & self.populators(pid), 30)
            # Each may finish the 2 MiB that it has begun.
            self.assertLess(mapped_bytes(), before + 32 * MIB)
