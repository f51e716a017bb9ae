"""The lab's machines: their mounts and disks, and the faults of those, are what they claim to be."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from lab import processes
from lab.driver import RUN
from support import LabError, Load, SystemTest


def shell(lab, machine, script):
    """Runs a script on the machine, in the folder where its disk is, and returns the output."""
    return lab.command("on", machine, "--", "sh", "-ec", f'cd "$STATE_DIRECTORY"; {script}').strip()


def traces_of(lab):
    """Every process on this host whose mounts or command line name the lab."""
    patterns = ("proc/[0-9]*/mounts", "proc/[0-9]*/cmdline")
    found = []
    for path in (path for pattern in patterns for path in Path("/").glob(pattern)):
        try:
            text = path.read_bytes()
        except OSError:
            continue
        if lab.layout.scratch.encode() in text or lab.layout.folder.encode() in text:
            found.append(str(path))
    return found


class Mounts(SystemTest):
    cores = 2

    def test_on_has_the_machines_network_and_mounts_and_passes_on_the_exit_status(self):
        lab = self.start_lab(cards=1000)
        folder = Path(self.folder, "volume")
        folder.mkdir()
        pid = str(lab.state().nodes["b"].process[0])
        script = f"mount -t tmpfs none {folder}; echo mounted > {folder}/file"
        subprocess.run(["nsenter", "-m", "-t", pid, "sh", "-ec", script], check=True)
        self.assertEqual(shell(lab, "backup", f"cat {folder}/file"), "mounted")
        self.assertEqual(shell(lab, "primary", f"ls {folder}"), "")
        self.assertEqual(list(folder.iterdir()), [])
        words = [RUN, "lab", "on", lab.layout.folder, "b", "--", "sh", "-c", "ip address; pwd; exit 7"]
        result = subprocess.run(words, cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(result.returncode, 7)
        self.assertIn("198.18.1.2/", result.stdout)
        self.assertIn(os.path.realpath(self.folder), result.stdout)
        for target, mistake in (("z", "no target `z`"), ("arbiter", "more than one node")):
            self.assertRaisesRegex(LabError, mistake, shell, lab, target, "true")

    def test_abreast_has_the_machines_settings(self):
        lab = self.start_lab(cards=1000)
        self.assertEqual(json.loads(lab.command("abreast", "backup", "status", "--json"))["machine"], "b")
        self.assertRaisesRegex(LabError, "nonsense", lab.command, "abreast", "a", "status", "--nonsense")

    def test_down_leaves_no_device_mount_or_process_even_after_a_crash(self):
        lab = self.start_lab(cards=1000, spares=1)
        devices = [Path("/sys/block", shell(lab, each, "findmnt -no SOURCE .").split("/")[-1]) for each in "abc"]
        uses = [(device / "diskseq").read_text() for device in devices]
        shell(lab, "a", "sleep 600 >&- 2>&- &")
        lab.fault("slow-disk b")
        lab.fault("crowd b")
        lab.fault("pause c")
        self.assertNotEqual(traces_of(lab), [])
        processes.send([lab.state().nodes["b"].process], signal.SIGKILL)
        os.remove(lab.layout.file("lab.json"))
        lab.command("down")
        self.assertEqual(traces_of(lab), [])
        # Another lab may have a device by now, but each use has a number of its own.
        for device, use in zip(devices, uses):
            self.assertNotEqual((device / "diskseq").read_text(), use)
        self.assertEqual(list(Path(lab.layout.folder).glob("*.disk")), [])


class Disks(SystemTest):
    cores = 2

    def reboot(self, lab, while_off=lambda: None):
        lab.fault("kill a")
        while_off()
        lab.fault("restart")

    def test_a_plain_disk_is_a_folder_of_the_hosts_that_a_kill_leaves_as_it_is(self):
        lab = self.start_lab(mode="kernel", disk="plain")
        folder = Path(lab.layout.disk("a"))
        shell(lab, "a", "echo kept > unsynced")
        self.assertEqual((folder / "unsynced").read_text(), "kept\n")
        own_mounts = os.readlink(f"/proc/{lab.state().nodes['a'].process[0]}/ns/mnt")
        self.assertEqual(shell(lab, "a", "readlink /proc/self/ns/mnt"), own_mounts)
        for fault in ("slow-disk a", "fail-disk a"):
            self.assertRaisesRegex(LabError, "plain disk has no faults", lab.fault, fault)
        self.reboot(lab)
        self.assertEqual(shell(lab, "a", "cat unsynced"), "kept")
        self.reboot(lab, lambda: lab.fault("wipe a"))
        self.assertEqual(shell(lab, "a", "ls"), "")
        lab.command("down")
        self.assertFalse(folder.exists())

    def test_a_kill_keeps_what_was_synced_and_nothing_else(self):
        lab = self.start_lab(mode="kernel")
        shell(lab, "a", "yes old | head -c 8192 | tee buffered > direct; echo kept > synced; sync -f .")
        overwrite = "yes new | dd bs=4096 count=1 iflag=fullblock conv=notrunc status=none"
        shell(lab, "a", f"{overwrite} of=buffered; {overwrite} of=direct oflag=direct; echo lost > made; rm synced")
        self.assertEqual(shell(lab, "a", "head -qn1 buffered direct made").split(), ["new", "new", "lost"])
        self.reboot(lab)
        found = shell(lab, "a", "head -qn1 buffered direct synced; test ! -e made")
        self.assertEqual(found.split(), ["old", "old", "kept"])

    def test_a_disk_can_be_copied_put_back_and_wiped_while_its_machine_is_off(self):
        lab = self.start_lab(mode="kernel")
        image, copy = lab.layout.disk("a"), os.path.join(self.folder, "copy")
        shell(lab, "a", "echo first > file; sync file")
        self.assertRaisesRegex(LabError, "is not off", lab.fault, "wipe a")
        self.reboot(lab, lambda: shutil.copy(image, copy))
        shell(lab, "a", "echo second > file; sync file")
        self.reboot(lab, lambda: shutil.copy(copy, image))
        self.assertEqual(shell(lab, "a", "cat file"), "first")
        self.reboot(lab, lambda: lab.fault("wipe a"))
        self.assertEqual(shell(lab, "a", "ls"), "lost+found")
        os.remove(copy)

    def test_a_machine_boots_without_a_disk_that_is_beyond_repair(self):
        lab = self.start_lab(mode="kernel")
        self.reboot(lab, lambda: Path(lab.layout.disk("a")).write_bytes(os.urandom(1 << 20)))
        lab.wait_for("the server", lambda status: status["serving"])
        self.assertRaisesRegex(LabError, "Read-only", shell, lab, "a", "touch file")

    def test_removed_files_give_their_room_back(self):
        lab = self.start_lab(mode="kernel")
        shell(lab, "a", "head -c 32M /dev/urandom > file; sync file")
        self.assertGreater(os.stat(lab.layout.disk("a")).st_blocks * 512, 32 << 20)
        shell(lab, "a", "rm file; sync .")

        def has_shrunk(_):
            shell(lab, "a", "date > other; sync other")
            return os.stat(lab.layout.disk("a")).st_blocks * 512 < 4 << 20

        lab.wait_for("the room", has_shrunk)

    def quickest_sync_s(self, lab):
        with lab.disk("a") as folder, open(folder / "file", "ab", buffering=0) as file:
            times = []
            for _ in range(4):
                file.write(b"x")
                began = time.monotonic()
                os.fsync(file.fileno())
                times.append(time.monotonic() - began)
        return min(times)

    def test_each_sync_is_delayed_once_by_the_option_and_by_the_fault_until_heal(self):
        lab = self.start_lab(mode="kernel", disk_sync=100)
        self.assertTrue(0.1 <= self.quickest_sync_s(lab) < 0.2)
        lab.fault("slow-disk primary")
        self.reboot(lab)
        self.assertTrue(0.4 <= self.quickest_sync_s(lab) < 0.8)
        lab.fault("heal")
        self.assertLess(self.quickest_sync_s(lab), 0.4)


class Faults(SystemTest):
    cores = 3

    def test_kill_all_ends_every_machine_and_member_and_what_was_left_running_there(self):
        lab = self.start_lab(cards=1000, spares=1)
        stray = processes.identify(int(shell(lab, "c", "sleep 600 >&- 2>&- & echo $!")))
        started = [node.process for node in lab.state().nodes.values()]
        lab.fault("kill all")
        processes.wait_until_gone([stray, *started], 10)
        lab.fault("restart")
        lab.wait_for("every machine", lambda status: all(status["machines"].values()), 30)

    def test_a_crowded_machines_threads_each_stand_still_a_fifth_of_the_time_until_resumed(self):
        def samples():
            for _ in range(3000):
                yield [processes.stat_fields(pid)[0] == b"t" for pid in pids]
                time.sleep(0.001)

        lab = self.start_lab(mode="solo")
        pids = lab.state().nodes["a"].process[0], lab.status()["guest_pid"]
        lab.fault("crowd primary")
        with Load(lab, rate=100):
            seen = list(samples())
        for one in zip(*seen):
            self.assertAlmostEqual(sum(one) / len(one), 0.2, delta=0.12)
        self.assertLess(sum(map(all, seen)) / len(seen), 0.12)
        lab.fault("resume")
        self.assertFalse(any(map(any, samples())))
