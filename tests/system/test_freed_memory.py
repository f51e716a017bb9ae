"""What the server lets go of, every machine gets back. Otherwise they would run out together."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

from lab import processes
from lab.layout import built
from lab.state import State
from support import SystemTest

MIB = 1 << 20
ROAMINGS = 150  # each takes a new MiB, and lets go of the last


def held_bytes(host, guest):
    """The image, and what `abreast` and the guest have beside it, with their page tables."""
    total = 0
    for descriptor in Path(f"/proc/{host}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "abreast-image" in os.readlink(descriptor):
                total += descriptor.stat().st_blocks * 512
    for pid in host, guest:
        status = Path(f"/proc/{pid}/status").read_text()
        total += sum(int(kib) << 10 for kib in re.findall(r"(?:RssAnon|VmPTE):\s*(\d+)", status))
    return total


class FreedMemory(SystemTest):
    cores = 3

    def start(self, wrapper=(), **options):
        self.lab = self.start_lab(guest=["tests/memory_server"], unstarted=True, **options)
        with State.edit(self.lab.layout) as state:
            for machine in state.machines:
                state.nodes[machine].command[:0] = wrapper
        self.lab.restart(20)
        self.lab.wait_for("any spare", lambda now: all(now["machines"].values()), 20)
        with State.edit(self.lab.layout) as state:  # The lab finds `abreast` by these.
            for machine in state.machines:
                del state.nodes[machine].command[: len(wrapper)]
        self.connection = self.connect(self.lab, timeout_s=20, port=7000)
        self.answers = self.enterContext(self.connection.makefile())

    def ask(self, command, times=1):
        for _ in range(times):
            self.connection.sendall(f"{command}\n".encode())
            answer = int(self.answers.readline())
            time.sleep(0.01)
        return answer

    def pids_of(self, machine):
        host = self.lab.state().nodes[machine].process[0]
        return host, self.lab.status()["machines"][machine]["guest_pid"]

    def held_bytes(self, machine):
        return held_bytes(*self.pids_of(machine))

    def wait_until_it_holds(self, machine, most_bytes):
        self.lab.wait_for(
            f"{machine} to give memory back", lambda _: self.held_bytes(machine) < most_bytes, 20
        )

    def test_a_warm_spare_does_and_is_still_a_true_copy(self):
        self.start(spares=1, keeper=True)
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

    def page_table_bytes(self, machine):
        """Of `abreast`, and of each of the guest's cores."""
        family = processes.family(self.lab.state().nodes[machine].process)
        statuses = (Path(f"/proc/{pid}/status").read_text() for pid, _ in family)
        return sum(int(kib) << 10 for kib in re.findall(r"VmPTE:\s*(\d+)", "".join(statuses)))

    def stride(self, command="stride", tables_go_within_s=20):
        """Uses a page in each of 10,240 stretches of 2 MiB, which must then cost nothing."""
        machines = self.lab.state().machines
        before = {each: (self.held_bytes(each), self.page_table_bytes(each)) for each in machines}
        for _ in range(40):
            self.assertEqual(self.ask(command), 0)
            time.sleep(0.05)
        for machine, (held, tables) in before.items():
            self.wait_until_it_holds(machine, held + 32 * MIB)
            are_small = lambda _: self.page_table_bytes(machine) < tables + 8 * MIB
            self.lab.wait_for(f"{machine} to free its page tables", are_small, tables_go_within_s)

    def test_addresses_that_it_has_left_cost_nothing(self):
        self.start(spares=1, keeper=True)
        self.stride()
        for count in (1, 2):  # The spare's copy is still a true one.
            self.lab.wait_protected()
            self.lab.kill("primary")
            self.assertEqual((self.ask("scatter"), self.ask("stride")), (count, 0))

    def test_nor_those_that_it_leaves_while_it_has_no_backup(self):
        self.start()
        before = {machine: self.page_table_bytes(machine) for machine in "ab"}
        self.ask("squat", 16)
        self.lab.checkpoint()
        alone = self.lab.kill("primary")
        survivor = alone["primary"]
        image_bytes = lambda status: status["machines"][survivor]["image_bytes"]
        self.ask("leave")
        are_freed = lambda now: image_bytes(now) < image_bytes(alone) - 15 * MIB
        self.lab.wait_for("the 16 MiB of pages to be freed", are_freed, 30)
        self.lab.restart(20)
        are_small = lambda _: self.page_table_bytes(survivor) < before[survivor] + 8 * MIB
        self.lab.wait_for("its page tables to be freed", are_small, 20)

    def test_nor_on_several_cores(self):
        self.start(cores=2, set=["machine.spin_us=0"])
        self.stride("stride together", tables_go_within_s=6)

    def test_nor_on_a_linux_that_keeps_empty_page_tables(self):
        self.stride_on_older_linux("auto")

    def test_nor_on_one_that_cannot_track_writes_either(self):
        self.stride_on_older_linux("compare")

    def test_nor_on_one_that_is_found_to_lack_the_scan(self):
        self.stride_on_older_linux("auto", built("tests/linux_without_scan"))
        self.assertNotIn("the whole image", self.lab.log("a"))

    def stride_on_older_linux(self, tracking, *wrappers):
        self.start([built("tests/older_linux"), *wrappers], verify=True, set=[f"checkpoint.tracking={tracking}"])
        self.stride()
        # Writes are still tracked where the tables were.
        for count in (1, 2):
            self.assertEqual(self.ask("return"), count)
            self.lab.checkpoint()
        status = self.lab.status()
        self.assertEqual(status["machines"][status["backup"]]["images_differed_total"], 0)
        self.lab.kill("primary")
        self.assertEqual(self.ask("return"), 3)

    def start_with_false_meminfo(self, memory_mib=256, verify=True, **options):
        """No real machine is run out of memory: each is told what `leave_available` says."""
        self.leave_available(3000, 4000)
        script = f'mount --bind {self.folder}/meminfo-$(basename "$3" .toml) /proc/meminfo && exec "$@"'
        settings = [f"guest.memory_mib={memory_mib}", "machine.spin_us=0"]
        self.start(["sh", "-c", script, "sh"], verify=verify, set=settings, **options)

    def leave_available(self, mib, total_mib=600, machines="ab"):
        for machine in machines:
            path = Path(self.folder, f"meminfo-{machine}")
            path.touch()
            with path.open("r+") as file:  # in place, since it is mounted
                file.write(f"MemTotal: {total_mib << 10:9} kB\nMemAvailable: {mib << 10:9} kB\n")

    def fill_guest_and_shadow(self):
        """Says by how many MiB, once the pair is protected and the growth is over."""
        filled = self.ask("fill")
        has_both = lambda now: now["protected"] and self.held_bytes(now["primary"]) > 2 * filled * MIB
        self.lab.wait_for("the shadow to follow", has_both, 30)
        time.sleep(1)
        self.lab.wait_protected(30)
        return filled

    def wait_until_it_asks_to_leave(self, machine):
        asks = lambda _: "can no longer hold the guest twice" in self.lab.log(machine)
        self.lab.wait_for("the backup to ask to leave", asks, 20)

    def test_a_backup_that_leaves_for_want_of_memory_still_has_what_the_keepers_tail_needs(self):
        self.start_with_false_meminfo(verify=False)
        filled = self.fill_guest_and_shadow()
        self.assertEqual(self.ask("scatter"), 1)
        self.lab.checkpoint()
        status = self.lab.wait_protected()
        self.leave_available(10, machines=status["backup"])
        self.lab.wait_new_epoch(status)
        self.assertEqual(self.ask("scatter"), 2)
        self.lab.fault(f"kill {status['primary']}")
        self.leave_available(3000, 4000)
        self.lab.fault("restart")
        self.assertEqual((self.ask("fill"), self.ask("scatter")), (filled, 3))

    def test_a_server_that_outgrows_both_machines_is_left_all_of_one_on_an_operators_word(self):
        self.start_with_false_meminfo()
        filled = self.fill_guest_and_shadow()
        primary, backup = map(self.lab.wait_protected().get, ("primary", "backup"))
        backups_process = self.lab.state().nodes[backup].process
        holds_it_once = lambda *_: self.held_bytes(primary) < 1.5 * filled * MIB
        self.leave_available(10)
        self.lab.wait_for("the backup to go", lambda _: not processes.is_alive(backups_process), 30)
        self.assertEqual(self.ask("fill"), filled)
        self.assertEqual(self.lab.status()["machines"][primary]["released_alone_bytes_total"], 0)
        self.lab.fault("kill keeper")
        self.lab.wait_for("the operator's word", lambda _: self.lab.abreast(primary, "serve-alone", "--yes").returncode == 0)
        self.lab.wait_for("less in use", holds_it_once, 5)
        self.leave_available(10 + filled)
        self.assertEqual(self.ask("scatter"), 1)
        # To fill the shadow again would end the only copy.
        self.lab.fault("restart")
        self.lab.wait_for("a refusal", lambda _: "Cannot join" in self.lab.log(backup).rpartition("restarts")[2])
        time.sleep(2)
        self.assertIn("too little memory", self.lab.status()["machines"][primary]["note"])
        self.assertTrue(holds_it_once())
        self.leave_available(500)
        status = self.lab.wait_protected(20)
        self.assertEqual(status["machines"][backup]["images_differed_total"], 0)
        self.lab.kill("primary")
        self.assertEqual(self.ask("scatter"), 2)

    def test_a_server_that_grows_is_held_twice_and_no_more(self):
        self.start_with_false_meminfo(verify=False)
        filled = self.fill_guest_and_shadow()
        self.assertLess(self.held_bytes(self.lab.status()["primary"]), 2.5 * filled * MIB)

    def test_a_primary_that_alone_is_short_leaves_the_state_on_the_machine_with_room(self):
        self.start_with_false_meminfo()
        filled = self.fill_guest_and_shadow()
        primary = self.lab.wait_protected()["primary"]
        self.leave_available(0, 600, primary)
        self.ask("squat", 2)  # It grows by 2 MiB.
        time.sleep(1)
        self.assertNotIn("gives up its shadow", self.lab.log(primary))
        # A backup may have gone for another reason, such as a pause.
        for event in self.lab.report(primary, "history")["events"]:
            self.assertNotIn("memory", event["reason"])
        self.leave_available(3000, 4000)
        self.lab.restart(30)
        self.lab.kill("primary")  # as Linux would
        self.assertEqual(self.ask("fill"), filled)

    def test_a_backup_whose_memory_runs_out_before_it_can_leave_takes_over(self):
        self.start_with_false_meminfo()
        filled = self.fill_guest_and_shadow()
        status = self.lab.wait_protected()
        self.lab.fault("pause arbiter")
        time.sleep(1)  # so that no drop is begun on the strength of its last answer
        self.leave_available(10)
        self.wait_until_it_asks_to_leave(status["backup"])
        self.lab.fault(f"kill {status['primary']}")  # as Linux would
        self.leave_available(3000, 4000)
        self.lab.fault("resume")
        self.assertEqual((self.ask("fill"), self.ask("scatter")), (filled, 1))
        self.lab.fault("restart")
        self.lab.wait_for("a switchover", lambda now: now["primary"] == status["primary"], 30)
        self.assertEqual((self.ask("fill"), self.ask("scatter")), (filled, 2))

    def test_a_backup_asks_to_leave_in_a_burst_before_the_reserve_is_touched(self):
        """The machines go on saying that 70 MiB are left, so only the server's growth tells."""
        self.start_with_false_meminfo(memory_mib=1024, verify=False)
        self.assertEqual(self.ask("burst"), 1)
        has_both = lambda now: now["protected"] and self.held_bytes(now["backup"]) > 400 * MIB
        self.lab.wait_for("the shadow to follow", has_both, 30)
        time.sleep(1)
        status = self.lab.wait_protected(30)
        self.lab.fault("pause arbiter")
        self.leave_available(70)
        time.sleep(1)
        self.connection.sendall(b"burst\n")
        self.wait_until_it_asks_to_leave(status["backup"])
        self.lab.fault(f"kill {status['primary']}")  # as Linux would
        self.lab.fault("resume")
        self.assertEqual(int(self.answers.readline()), 2)

    def test_a_burst_while_abreast_is_held_up_does_not_fill_both_machines(self):
        """With 66 MiB left, the server takes 200."""
        self.start_with_false_meminfo(memory_mib=1024, cores=4)
        self.assertEqual(self.ask("burst"), 1)
        has_both = lambda now: now["protected"] and self.held_bytes(now["primary"]) > 400 * MIB
        self.lab.wait_for("the shadow to follow", has_both, 30)
        time.sleep(1)
        self.lab.wait_protected(30)
        pids = {machine: self.pids_of(machine) for machine in "ab"}
        total_mib = {machine: held_bytes(*pids[machine]) // MIB + 66 for machine in pids}
        least_mib = dict.fromkeys(pids, 66)

        def follow(seconds):
            for _ in range(int(seconds / 0.002)):
                for machine, total in total_mib.items():
                    with contextlib.suppress(OSError):  # once it has gone
                        left_mib = total - held_bytes(*pids[machine]) // MIB
                        self.leave_available(max(left_mib, 0), total, machine)
                        least_mib[machine] = min(least_mib[machine], left_mib)
                time.sleep(0.002)

        follow(0.4)
        self.connection.sendall(b"burst\n")
        deadline = time.monotonic() + 5
        while max(least_mib.values()) > 64 and time.monotonic() < deadline:  # until both have begun
            follow(0.002)
        for host, _ in pids.values():
            with contextlib.suppress(ProcessLookupError):
                os.kill(host, signal.SIGSTOP)
        follow(1)
        self.assertGreater(max(least_mib.values()), 0, "Linux would have killed both replicas.")

    def test_a_stored_server_that_outgrows_half_of_its_machines_loses_nothing(self):
        self.storage = None
        self.start_with_false_meminfo(memory_mib=1024, verify=False)
        self.assertEqual(self.ask("burst"), 1)
        has_both = lambda now: now["protected"] and self.held_bytes(now["primary"]) > 400 * MIB
        self.lab.wait_for("the shadow to follow", has_both, 30)
        self.leave_available(10)
        time.sleep(1)
        self.connection.sendall(b"burst\n")
        says_why = lambda now: any("no memory left" in (each or {}).get("note", "") for each in now["machines"].values())
        self.lab.wait_for("the status to say why", says_why, 20)
        with self.known_bug(213):
            self.lab.wait_for("the server to go on", lambda now: not says_why(now), 2)
        self.leave_available(3000, 4000)
        self.assertEqual((int(self.answers.readline()), self.ask("burst")), (2, 3))
