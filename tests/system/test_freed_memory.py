"""What the server lets go of, every machine gets back. Otherwise they would run out together."""

import contextlib
import os
import re
import time
from pathlib import Path

from lab import processes
from support import SystemTest

MIB = 1 << 20
ROAMINGS = 150  # each takes a new MiB, and lets go of the last


class FreedMemory(SystemTest):
    cores = 3

    def start(self, **options):
        self.lab = self.start_lab(guest=["tests/memory_server"], **options)
        self.connection = self.connect(self.lab, timeout_s=20, port=7000)
        self.answers = self.enterContext(self.connection.makefile())

    def ask(self, command, times=1):
        for _ in range(times):
            self.connection.sendall(f"{command}\n".encode())
            answer = int(self.answers.readline())
            time.sleep(0.01)
        return answer

    def held_bytes(self, machine):
        """The image, and what `abreast` and the guest have beside it, with their page tables."""
        host, total = self.lab.state().nodes[machine].process[0], 0
        for descriptor in Path(f"/proc/{host}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                if "abreast-image" in os.readlink(descriptor):
                    total += descriptor.stat().st_blocks * 512
        for pid in host, self.lab.status()["machines"][machine]["guest_pid"]:
            status = Path(f"/proc/{pid}/status").read_text()
            total += sum(int(kib) << 10 for kib in re.findall(r"(?:RssAnon|VmPTE):\s*(\d+)", status))
        return total

    def wait_until_it_holds(self, machine, most_bytes):
        self.lab.wait_for(
            f"{machine} to give memory back", lambda _: self.held_bytes(machine) < most_bytes, 20
        )

    def test_a_warm_spare_does_and_is_still_a_true_copy(self):
        self.start(spares=1)
        machines = self.lab.wait_warm()["machines"]
        (spare,) = (name for name, status in machines.items() if status["role"] == "spare")
        most = self.held_bytes(spare) + ROAMINGS * MIB // 2
        self.ask("roam", ROAMINGS)
        self.wait_until_it_holds(spare, most)
        self.lab.kill("primary")
        self.lab.wait_protected()
        self.wait_until_it_holds(spare, most)
        self.lab.kill("primary")
        self.assertEqual(self.ask("roam"), ROAMINGS + 1)

    def test_a_backup_whose_guest_does_not_run_does(self):
        self.start(mode="periodic")
        backup = self.lab.status()["backup"]
        most = self.held_bytes(backup) + ROAMINGS * MIB // 2
        self.ask("roam", ROAMINGS)
        self.wait_until_it_holds(backup, most)
        self.lab.kill("primary")
        self.assertEqual(self.ask("roam"), ROAMINGS + 1)

    def test_a_pair_that_tracks_no_writes_and_needs_no_checkpoint_does(self):
        self.start(set=["checkpoint.tracking=compare"])
        most = self.held_bytes("a") + 32 * MIB
        self.ask("purge", 80)  # more holes than their queue has room for
        for machine in "ab":
            self.wait_until_it_holds(machine, most)
        self.ask("roam", ROAMINGS)
        for machine in "ab":
            self.wait_until_it_holds(machine, most)

    def stride(self, **options):
        """Uses a page in each of 10,240 stretches of 2 MiB. Gives each machine's bytes before."""
        self.start(**options)
        before = {machine: self.held_bytes(machine) for machine in self.lab.state().machines}
        for _ in range(40):
            self.ask("stride")
            time.sleep(0.05)
        return before

    def test_addresses_that_it_has_left_cost_nothing(self):
        # Before Linux 6.14, their three page tables stay.
        linux = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
        allowed = 32 * MIB + (0 if linux >= (6, 14) else 120 * MIB)
        for machine, before in self.stride(spares=1).items():
            self.wait_until_it_holds(machine, before + allowed)
        for count in (1, 2):  # The spare's copy is still a true one.
            self.lab.wait_protected()
            self.lab.kill("primary")
            self.assertEqual((self.ask("scatter"), self.ask("stride")), (count, 0))

    def test_nor_on_several_cores(self):
        self.stride(cores=2, set=["machine.spin_us=0"])
        guest = processes.identify(self.lab.status()["machines"]["a"]["guest_pid"])

        def page_tables_kib():
            statuses = (Path(f"/proc/{pid}/status").read_text() for pid, _ in processes.family(guest))
            return sum(int(re.search(r"VmPTE:\s*(\d+)", status)[1]) for status in statuses)

        with self.known_bug(22):
            self.lab.wait_for("small page tables", lambda _: page_tables_kib() < 8192, 6)
