"""What a disk is said to have, it has, and one bad disk never keeps the service down."""

import os
import signal
import tempfile
import time
import tomllib
from pathlib import Path

from lab import disks
from lab.machines import write_toml
from lab.single_faults import wait_steady
from support import obliging, on_cores
from support.disks import break_disk, failing_writes, first_block, hung_disk, thin_disk
from support.obliging import ask
from test_input_log import COUNTER
from test_power_cuts import PROTECTED_WITHIN_S, SERVES_WITHIN_S, PowerCutTest, is_left_out

POOL_MIB = 96
KINDS_OF_FILE = ("records/lab", "store/*.log", "store/*.inputs", "files/*/*")


class BadDiskTest(PowerCutTest):
    def kill_guests(self, lab):
        before = lab.status()
        pids = [machine["guest_pid"] for machine in before["machines"].values() if machine]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        return before

    def wait_for_failure(self, lab):
        lab.wait_for("the failure", lambda now: now["machines"]["a"]["storage"]["state"] == "failing")


class FailedSyncs(BadDiskTest):
    cores = 2

    def test_nothing_is_built_on_a_commit_that_only_the_page_cache_has(self):
        lab = self.start_lab(guest=obliging.COMMAND, unstarted=True)
        image = self.enterContext(thin_disk(lab.layout.file("pool"), POOL_MIB))
        os.mkdir(folder := lab.layout.file("thin"))
        path = Path(lab.layout.configuration("a"))
        settings = tomllib.loads(path.read_text())
        settings["storage"]["folder"] = f"{folder}/store"
        write_toml(path, settings)
        self.boot(lab, "k")
        self.boot(lab, "a", wrapper=["sh", "-ec", f'mount -o loop {image} {folder}; exec "$@"', "boot"])
        lab.wait_for("the service", lambda now: now["serving"], SERVES_WITHIN_S)
        client = self.connect(lab, timeout_s=30)
        ask(client, COUNTER)
        with Path(image).with_name("others").open("wb", buffering=0) as others:
            others.write(bytes(POOL_MIB << 20))
            client.sendall(b"globals().update(kept=os.urandom(1 << 16)) or next(numbers)")
            self.wait_for_failure(lab)
            lab.fault("pause a")
            others.truncate(0)
        lab.fault("resume")
        lab.wait_new_epoch(self.kill_guests(lab), SERVES_WITHIN_S)
        self.assertEqual((client.recv(100), ask(client, "next(numbers)")), (b"1", 2))
        self.cut_power(lab, protected=False)
        self.assertEqual(ask(client, "next(numbers)"), 3)

    def test_a_write_that_failed_does_not_condemn_what_was_synced(self):
        lab, count = self.start_counter()
        writer = self.connect(lab)
        lab.fault("kill b")
        lab.wait_for("the strike", lambda now: is_left_out("b", now))
        self.assertEqual(count(), 1)
        with failing_writes(lab, "a"):
            writer.sendall(b"globals().update(kept=b'x' * (4 << 20))")
            self.wait_for_failure(lab)
        lab.wait_new_epoch(self.kill_guests(lab), SERVES_WITHIN_S)
        self.assertEqual(count(), 2)
        self.cut_power(lab, protected=False)
        self.assertEqual(count(), 3)


class RemovedStores(BadDiskTest):
    def test_stores_that_are_removed_under_both_replicas_are_written_anew(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        for machine in "ab":
            folder = lab.layout.state_folder(machine)
            remove = f"mv {folder}/store {folder}/old; rm -r {folder}/old; sync -f {folder}"
            self.assert_succeeds(lab.run_on(machine, ["sh", "-c", remove]))
        self.assertEqual(count(), 2)
        wait_steady(lab)
        self.cut_power(lab)
        self.assertEqual(count(), 3)


class DeadDisks(BadDiskTest):
    cores = 2

    def test_one_that_cannot_be_mounted_keeps_nobody_waiting(self):
        def lose_superblock():
            with open(lab.layout.disk("b"), "r+b") as image:
                image.write(bytes(4096))

        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        status = self.cut_power(lab, lose_superblock, protected=False)
        self.assertEqual((count(), status["machines"]["b"]["storage"]["state"]), (2, "failing"))

    def crash_after_the_strike(self, lab, count, machine="b"):
        lab.wait_for("the strike", lambda now: is_left_out(machine, now))
        self.assertEqual(count(), 1)
        lab.wait_new_epoch(self.kill_guests(lab), SERVES_WITHIN_S)
        self.assertEqual(count(), 2)

    def test_nor_one_that_was_struck_for_its_errors(self):
        lab, count = self.start_counter()
        break_disk(lab, "b")
        self.crash_after_the_strike(lab, count)

    def test_not_even_while_the_spare_is_off(self):
        lab, count = self.start_counter(spares=1, keeper=True)
        before = lab.wait_warm(PROTECTED_WITHIN_S)
        [spare] = set("abc") - {before["primary"], before["backup"]}
        lab.fault(f"kill {spare}")
        lab.wait_for("the spare's loss", lambda now: now["spare"] != "warm")
        break_disk(lab, before["backup"])
        self.crash_after_the_strike(lab, count, before["backup"])

    def test_nor_one_that_hangs(self):
        lab, count = self.start_counter()
        with hung_disk(lab, "b"):
            self.crash_after_the_strike(lab, count)

    @on_cores(4)
    def test_nor_a_damaged_copy_of_the_servers_program(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        program, python = folder / "server", Path(obliging.COMMAND[0]).read_bytes()

        def install(build):
            (folder / "next").write_bytes(build)
            (folder / "next").chmod(0o755)
            os.rename(folder / "next", program)

        def damage():
            install(Path("/bin/sleep").read_bytes())
            with lab.disk("a") as state:
                [copy] = [file for file in state.glob("files/*/*") if file.read_bytes() == python + b"second"]
                garble(copy)

        install(python)
        command = [str(program), *obliging.COMMAND[1:]]
        lab = self.start_lab(guest=command)
        install(python + b"second")
        wait_steady(lab)
        self.assert_succeeds(lab.deploy(command, "--yes"))
        client = self.connect(lab, timeout_s=30)
        ask(client, COUNTER)
        lab.wait_protected(PROTECTED_WITHIN_S)
        self.cut_power(lab, damage, protected=False)  # either may serve, since a can fetch a sound copy
        self.assertEqual(ask(client, "next(numbers)"), 1)


def garble(file):
    """Flips a bit in every block, but in a record it raises the epoch."""
    data = bytearray(file.read_bytes())
    if (at := data.rfind(b'"epoch":', 0, 4096)) >= 0:
        data[at + len(b'"epoch":')] = ord("9")
    else:
        for at in range(min(200, len(data) - 1), len(data), 4096):
            data[at] ^= 2
    file.write_bytes(data)


def truncate(file):
    os.truncate(file, min(file.stat().st_size // 2, 1 << 16))


def has_verdict(status):
    return status["serving"] or "This machine's" in (status["machines"]["a"] or {}).get("note", "")


class StateFolder(BadDiskTest):
    """Each kind of file on one machine is spoilt in each way, while the power is off."""

    cores = 2
    storage = "log"

    def spoil_each_way(self, pattern):
        def files(state):
            return [file for file in state.glob(pattern) if file.stat().st_size]

        def age(file):
            file.write_bytes(old[file.name]) if file.name in old else file.unlink()

        def spoil():
            with lab.disk("a") as state:
                self.assertTrue([way(file) for file in files(state)])

        lab, count = self.start_counter(inject="stack", set="storage.log_unread_code=true")
        told, old = count(), None
        for way in (garble, truncate, Path.unlink, age):
            lab.wait_for("the files", lambda _: files(lab.state_folder("a")))
            with lab.disk("a") as state:
                old = old or {file.name: file.read_bytes() for file in files(state)}
            self.assertEqual(count(), told := told + 1)
            self.cut_power(lab, spoil)
            self.assertEqual(count(), told := told + 1, way.__name__)

    def test_the_kept_record(self):
        self.spoil_each_way("records/lab")

    def test_the_segments(self):
        self.spoil_each_way("store/*.log")

    def test_the_input_log(self):
        self.spoil_each_way("store/*.inputs")

    def test_the_copies_of_programs(self):
        self.spoil_each_way("files/*/*")

    def spoil_beside_an_empty_disk(self, lab, pattern, way):
        """Leaves the pair serving, if need be by putting the sound files back."""
        time.sleep(1)  # for a touch of the record, which says how far each disk has come
        for words in ("kill all", "wipe b"):
            lab.fault(words)
        with lab.disk("a") as state:
            sound = {file.relative_to(state): file.read_bytes() for file in state.glob(pattern)}
            for name in filter(sound.get, sound):
                way(state / name)
        lab.fault("restart")
        if not lab.wait_for("a verdict", has_verdict, SERVES_WITHIN_S)["serving"]:
            lab.fault("kill all")
            with lab.disk("a") as state:
                for name, data in sound.items():
                    (state / name).write_bytes(data)
        lab.restart(PROTECTED_WITHIN_S)

    def test_beside_an_empty_disk_it_serves_all_that_was_told_or_names_its_flaw(self):
        lab, count = self.start_counter(inject="stack", set="storage.log_unread_code=true")
        told = count()
        for pattern in KINDS_OF_FILE:
            for way in (garble, truncate, Path.unlink):
                self.spoil_beside_an_empty_disk(lab, pattern, way)
                self.assertEqual(count(), told := told + 1, (pattern, way.__name__))

    def test_so_it_does_with_an_older_copy_of_each_kind(self):
        def age(file):
            file.write_bytes(old[file.name]) if file.name in old else file.unlink()

        lab, count = self.start_counter(inject="stack", set="storage.log_unread_code=true")
        told = count()
        for pattern in KINDS_OF_FILE:
            with lab.disk("a") as state:
                old = {file.name: file.read_bytes() for file in state.glob(pattern)}
            self.assertEqual(count(), told := told + 1)
            self.spoil_beside_an_empty_disk(lab, pattern, age)
            self.assertEqual(count(), told := told + 1, pattern)

    def make_unreadable(self, lab, pattern):
        with lab.disk("a") as state:
            blocks = [*filter(None, map(first_block, state.glob(pattern)))]
        self.assertTrue(blocks, pattern)
        disks.fail_reads(lab.layout, "a", blocks)

    def fail_each_kind(self, fail):
        """`fail(lab, pattern)` is called with the power off, and gives a function that mends the disk."""
        lab, count = self.start_counter(inject="stack", set="storage.log_unread_code=true")
        told = count()
        for pattern in KINDS_OF_FILE:
            for other_is_wiped in (False, True):
                lab.wait_for("the files", lambda _: [*lab.state_folder("a").glob(pattern)])
                lab.run_on("a", ["sync", "--file-system", lab.layout.state_folder("a")])
                time.sleep(1)  # for a touch of the record
                lab.fault("kill all")
                mend = fail(lab, pattern)
                if other_is_wiped:
                    lab.fault("wipe b")
                lab.fault("restart")
                is_settled = has_verdict if other_is_wiped else lambda now: now["serving"]
                if lab.wait_for(f"a verdict on {pattern}", is_settled, SERVES_WITHIN_S)["serving"]:
                    self.assertEqual(count(), told := told + 1, pattern)
                lab.fault("kill all")
                mend()
                lab.restart(PROTECTED_WITHIN_S)
                self.assertEqual(count(), told := told + 1, pattern)

    def test_reads_that_fail(self):
        def fail(lab, pattern):
            self.make_unreadable(lab, pattern)
            return lambda: disks.fail_reads(lab.layout, "a", [])

        self.fail_each_kind(fail)

    def test_syncs_that_fail(self):
        """The store is written anyway, and the others once they are missing."""

        def fail(lab, pattern):
            with lab.disk("a") as state:
                for file in [] if pattern.startswith("store") else state.glob(pattern):
                    file.unlink()
            lab.fault("fail-disk a")
            return lambda: lab.fault("heal")

        self.fail_each_kind(fail)
