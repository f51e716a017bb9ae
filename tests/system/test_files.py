"""A server's views of a file agree, through checkpoints and failovers."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

from lab.layout import SERVICE_PORT
from support import obliging
from support.obliging import ask
from support.servers import Repeating, ServerTest

# Each reader is there before its writer.
OPENING = """
import mmap, sqlite3
reader = sqlite3.connect("file:cards.db?mode=ro", uri=True)
reader.execute("select * from cards").fetchall()
writer = sqlite3.connect("cards.db", isolation_level=None)
seen = mmap.mmap(os.open("counter", os.O_RDONLY), 8, access=mmap.ACCESS_READ)
stored = mmap.mmap(os.open("counter", os.O_RDWR), 8)
def step():
    before = int(seen[:])
    writer.execute("insert into cards values (?)", [before])
    (rows,) = reader.execute("select count(*) from cards").fetchone()
    stored[:] = b"%8d" % (before + 1)
    return before, rows
"""


class Files(ServerTest):
    def test_readers_see_each_commit_and_each_store_through_the_ordeal(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "counter").write_text("00000000")
        with contextlib.closing(sqlite3.connect(folder / "cards.db")) as database:
            database.execute("create table cards (number)")
        for path in (folder, *folder.iterdir()):
            shutil.chown(path, "nobody")
        lab = self.start_server(obliging.COMMAND, verify=True, set=[f'guest.volumes=["{folder}"]'])
        connection = self.connect(lab)
        self.assertIsNone(ask(connection, f"os.chdir('{folder}') or exec({OPENING!r}, globals())"))

        def step(number):
            self.assertEqual(ask(connection, "step()"), (number, number + 1))

        with Repeating(step) as client:
            self.ordeal(lab, client.progress)


class LargeFiles(ServerTest):
    def start(self, mode="periodic", command=obliging.COMMAND, port=SERVICE_PORT, **options):
        self.disk = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.disk.chmod(0o755)
        lab = self.start_server(command, mode=mode, **options)
        self.client = self.connect(lab, port=port, timeout_s=60)
        return lab

    def own_disk(self, lab, machine):
        """Gives the machine a folder of its own in the place of `disk`, and says where that is."""
        pid = lab.state().nodes[machine].process[0]
        mount = f"nsenter -m -t {pid} mount -t tmpfs -o mode=755 none {self.disk}"
        subprocess.run(mount.split(), check=True)
        return Path(f"/proc/{pid}/root{self.disk}")

    def open_cards(self, lab, is_on_backup=True, size=12 << 20):
        """Gives the server's descriptor, and the file's path on the backup's disk."""
        status = lab.wait_protected()
        paths = [self.own_disk(lab, status[role]) / "cards" for role in ("primary", "backup")]
        for path in paths if is_on_backup else paths[:1]:
            path.write_bytes(b"old" * (4 << 20))
            os.truncate(path, size)
            os.utime(path, (0, 0))
        return ask(self.client, f"os.open('{self.disk}/cards', os.O_RDONLY)"), paths[1]

    def assert_read_after_failover(self, lab, fd):
        lab.kill("primary")
        self.assertEqual(ask(self.client, f"os.pread({fd}, 6, 9 << 20)"), b"oldold")

    def test_one_that_is_replaced_on_the_backups_disk_first_is_read_on_after_a_failover(self):
        lab = self.start(set=["guest.files_mib=1"])  # so the image has no copy
        fd, backups = self.open_cards(lab)
        time.sleep(1)
        backups.unlink()
        backups.write_bytes(b"new" * (4 << 20))
        self.assert_read_after_failover(lab, fd)

    def test_the_spare_copy_reaches_the_backup_although_the_server_is_idle(self):
        lab = self.start()
        fd, backups = self.open_cards(lab)
        before = lab.status()["checkpoints_total"]
        lab.wait_for("a checkpoint", lambda status: status["checkpoints_total"] > before, 20)
        time.sleep(2)
        backups.write_bytes(b"new")  # in place, so that keeping it open is of no use
        self.assert_read_after_failover(lab, fd)

    def test_one_that_the_backup_lacks_is_read_though_the_primary_dies_just_after_opening_it(self):
        lab = self.start()
        self.assert_read_after_failover(lab, self.open_cards(lab, is_on_backup=False)[0])

    def test_so_is_it_in_lockstep(self):
        lab = self.start("lockstep")
        self.assert_read_after_failover(lab, self.open_cards(lab, is_on_backup=False)[0])

    def open_in_a_worker(self, others_request):
        """The twin lacks the file, and says so at once, while the primary's call takes seconds."""
        lab = self.start("lockstep", ["tests/threaded_server"], 7000)
        other, before = self.connect(lab, port=7000, timeout_s=60), lab.wait_protected()
        self.own_disk(lab, before["backup"])
        (self.disk / "cards").write_bytes(os.urandom(1 << 20) * 200)
        self.client.sendall(f"open {self.disk}/cards\n".encode())
        other.sendall(others_request)
        self.assertEqual(self.client.recv(100), b"open\n")
        self.assertEqual(lab.status()["primary"], before["primary"])

    def test_a_primary_whose_worker_waits_for_the_copy_is_not_taken_to_have_hung(self):
        self.open_in_a_worker(b"")

    def test_nor_if_another_thread_waits_for_that_ones_mutex(self):
        self.open_in_a_worker(b"count\n" * 1000)

    def test_one_that_only_the_servers_memory_has_room_for_costs_no_backup(self):
        lab = self.start("lockstep", storage=None, set=["guest.files_mib=1"])
        before = lab.wait_protected()
        fd, _ = self.open_cards(lab, is_on_backup=False)
        self.assertEqual(lab.status()["epoch"], before["epoch"])
        self.assert_read_after_failover(lab, fd)

    def test_one_that_the_backup_lacks_and_the_image_has_no_room_for_is_refused_and_costs_no_backup(self):
        lab = self.start(set=["guest.files_mib=1", "guest.memory_mib=128"])
        before = lab.wait_protected()
        self.assertEqual(self.open_cards(lab, is_on_backup=False, size=256 << 20)[0], "ENOMEM")
        self.assertEqual(lab.wait_protected()["epoch"], before["epoch"])

    def test_a_backup_that_joins_without_one_for_which_the_image_has_no_room_stops_and_names_it(self):
        lab = self.start(set=["guest.files_mib=1", "guest.memory_mib=128"])
        backup = lab.wait_protected()["backup"]
        self.open_cards(lab, size=256 << 20)
        lab.kill(backup)
        lab.fault("restart")
        lab.wait_for("its refusal", lambda _: f"has {self.disk}/cards open" in lab.log(backup), 20)

    def test_mapping_one_is_not_taken_for_a_hang(self):
        lab = self.start()
        with (self.disk / "cards").open("wb") as file:
            file.seek(600 << 20)
            file.write(b"end")
        mapping = f"__import__('mmap').mmap(os.open('{self.disk}/cards', 0), 0, prot=1)"
        self.assertEqual(ask(self.client, f"globals().setdefault('all', {mapping})[-3:]"), b"end")
        for machine in "ab":
            self.assertNotIn("guest was stuck", lab.log(machine))

    def test_nor_is_reading_one_at_one_go(self):
        lab = self.start()
        with (self.disk / "cards").open("wb") as file:
            file.seek(600 << 20)
            file.write(b"end")
        reading = f"os.read(os.open('{self.disk}/cards', 0), 601 << 20)"
        self.assertEqual(ask(self.client, f"{reading}[-3:]"), b"end")
        self.assertNotIn("guest was stuck", lab.log("a") + lab.log("b"))
