"""Each path has one owner: what a server gets with a volume, and what its operator is told without."""

import contextlib
import fcntl
import json
import os
import select
import shutil
import sqlite3
import subprocess
import tempfile
import tomllib
from pathlib import Path

from lab import redis_server
from lab.layout import built
from support import obliging, on_cores
from support.obliging import ask
from support.servers import ServerTest

# As SQLite does, while the server maps other memory too.
GROWING = """
import ctypes, mmap
file, expected, others, moves = os.open("table", os.O_RDWR | os.O_CREAT), b"x" * (1 << 20), [], 0
os.write(file, expected)
table = mmap.mmap(file, 0)
address = lambda: ctypes.addressof(ctypes.c_char.from_buffer(table))
for count in range(50):
    os.write(file, bytes([count]) * 5000)
    before = address()
    table.resize(len(table) + 5000)
    moves += address() != before
    table[-1] = 255
    expected += bytes([count] * 4999 + [255])
    others.append(mmap.mmap(-1, 8192))
"""


def abreast(*words):
    return subprocess.run([built("abreast"), *map(str, words)], capture_output=True, text=True, timeout=60)


class FolderTest(ServerTest):
    def setUp(self):
        super().setUp()
        self.data = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.data.chmod(0o777)
        self.volume = f'guest.volumes=["{self.data}"]'
        self.advice = f"Add {self.data} to guest.volumes"

    def deploy(self, name, text):
        (self.data / "new").write_text(text)
        shutil.chown(self.data / "new", "nobody")
        os.rename(self.data / "new", self.data / name)


class WithoutAVolume(FolderTest):
    cores = 2

    def assert_advised(self, lab):
        lab.wait_for("the advice", lambda status: self.advice in json.dumps(status["refused_calls"]))
        lab.wait_for("it in the log", lambda _: self.advice in lab.log("a") + lab.log("b"))

    def start_redis(self):
        command = redis_server.command("--aclfile", f"{self.data}/users.acl", "--dir", str(self.data))
        lab = self.start_server(command)
        connection = self.connect(lab, port=redis_server.PORT)
        replies = connection.makefile()

        def redis(line):
            connection.sendall(f"{line}\r\n".encode())
            return replies.readline().split()[0]

        return lab, redis

    def deploy_password(self, password):
        self.deploy("users.acl", f"user default on nopass ~* &* +@all\nuser till on >{password} ~* +@all\n")

    def test_redis_cannot_save_its_users_and_so_loads_the_next_ones(self):
        self.deploy_password("old")
        lab, redis = self.start_redis()
        self.assertEqual(redis("ACL SAVE"), "-ERR")
        self.assert_advised(lab)
        self.deploy_password("new")
        answers = [redis(line) for line in ("ACL LOAD", "AUTH till old", "AUTH till new")]
        self.assertEqual(answers, ["+OK", "-WRONGPASS", "+OK"])

    def test_nor_does_it_say_ok_to_loading_a_file_that_both_it_and_the_operator_have_made(self):
        self.deploy_password("old")
        lab, redis = self.start_redis()
        (self.data / "users.acl").unlink()
        self.assertEqual([redis("ACL SAVE"), redis("ACL LOAD")], ["+OK", "+OK"])
        self.deploy_password("new")
        self.assertEqual(redis("ACL LOAD"), "-ERR")
        self.assert_advised(lab)
        lab.wait_protected()
        lab.kill("primary")
        self.assertEqual(redis("ACL LOAD"), "-ERR")

    def test_a_server_that_queries_a_database_declines_a_card_once_it_is_blocked(self):
        def change(statement):
            with contextlib.closing(sqlite3.connect(self.data / "cards.db")) as cards, cards:
                cards.execute(statement)

        change("create table blocked (card)")
        (self.data / "cards.db").chmod(0o666)
        lab = self.start_server(obliging.COMMAND)
        client = self.connect(lab)
        ask(client, f"globals().update(cards=__import__('sqlite3').connect('{self.data}/cards.db'))")
        query = "cards.execute('select * from blocked').fetchall()"
        self.assertEqual(ask(client, query), [])
        change("insert into blocked values (4111)")
        self.assertEqual(ask(client, query), [(4111,)])
        lab.wait_protected()
        lab.kill("primary")
        self.assertEqual(ask(client, query), [(4111,)])
        change("insert into blocked values (4222)")
        self.assertEqual(ask(client, query), [(4111,), (4222,)])

    def test_a_lock_that_another_program_holds_is_not_given_to_the_server(self):
        self.deploy("cards.db", "half a commit")
        client = self.connect(self.start_server(obliging.COMMAND, storage=None))
        fcntl.lockf(self.enterContext(open(self.data / "cards.db", "a")), fcntl.LOCK_EX)
        got = ask(client, f"__import__('fcntl').lockf(open('{self.data}/cards.db'), {fcntl.LOCK_SH | fcntl.LOCK_NB})")
        self.assertEqual(got, "EAGAIN")

    def test_the_servers_locks_keep_writers_out_through_two_failovers(self):  # bug 741
        self.deploy("cards.db", "a whole commit")
        lab = self.start_server(obliging.COMMAND, storage=None)
        client, file = self.connect(lab), self.enterContext(open(self.data / "cards.db", "a"))
        ask(client, f"exec(\"import fcntl; file = open('{self.data}/cards.db')\", globals())")

        def is_free(lock):
            try:
                return lock(file, fcntl.LOCK_EX | fcntl.LOCK_NB) is None
            except BlockingIOError:
                return False

        locks = fcntl.lockf, fcntl.flock
        for lock in locks:
            lock(file, fcntl.LOCK_EX)
            client.sendall(f"fcntl.{lock.__name__}(file, fcntl.LOCK_SH)".encode())
            self.assertEqual(select.select([client], [], [], 0.3)[0], [])
            lock(file, fcntl.LOCK_UN)
            self.assertEqual(client.recv(99), b"None")
        for _ in range(2):  # The second survivor has the locks only from a checkpoint.
            lab.wait_protected()
            lab.kill("primary")
            self.assertEqual([is_free(lock) for lock in locks], [False, False])
            lab.restart()
        for lock in locks:
            self.assertIsNone(ask(client, f"fcntl.{lock.__name__}(file, fcntl.LOCK_UN)"))
            lab.wait_for("the lock to go", lambda _: is_free(lock))

    def give_each_machine_its_own_file(self, lab):
        files = {}
        for machine, status in lab.status()["machines"].items():
            inside = ["nsenter", "-m", "-t", str(status["guest_pid"])]
            subprocess.run([*inside, "mount", "-t", "tmpfs", "none", self.data], check=True)
            files[machine] = self.enterContext(open(f"/proc/{status['guest_pid']}/root{self.data}/cards", "w"))
            os.fchmod(files[machine].fileno(), 0o644)
        return files

    def read_beside_the_backups_writer(self, size):  # bug 741
        """The server has a lock and has read half of a file. Then a writer's machine takes over."""
        lab = self.lab = self.start_server(obliging.COMMAND, storage=None)
        client, files = self.connect(lab), self.give_each_machine_its_own_file(lab)
        for file in files.values():
            os.pwrite(file.fileno(), b"old;old;".ljust(size), 0)
            os.utime(file.fileno(), (1, 1))
        fcntl.lockf(files["b"], fcntl.LOCK_EX)
        self.assertIsNone(ask(client, f"exec(\"import fcntl; file = os.open('{self.data}/cards', 0)\", globals())"))
        self.assertEqual(ask(client, "fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB) or os.read(file, 4)"), b"old;")
        lab.checkpoint()
        lab.kill("primary")
        os.pwrite(files["b"].fileno(), b"new;new;", 0)
        found = [ask(client, "os.pread(file, 4, 4)")]
        fcntl.lockf(files["b"], fcntl.LOCK_UN)
        found += [ask(client, f"os.stat('{self.data}/cards') and os.pread(file, 4, 4)") for _ in range(2)]
        self.assertIsNone(ask(client, "fcntl.lockf(file, fcntl.LOCK_UN)"))
        self.assertEqual(ask(client, "fcntl.lockf(file, fcntl.LOCK_SH) or os.pread(file, 8, 0)"), b"new;new;")
        return found

    def test_a_survivors_writer_changes_nothing_under_the_servers_lock(self):
        self.assertEqual(self.read_beside_the_backups_writer(8), [b"old;"] * 3)

    def test_without_a_spare_copy_such_a_read_is_refused_by_name(self):
        self.assertEqual(self.read_beside_the_backups_writer(100 << 20), ["EIO"] * 3)
        self.assertIn("a file that the server locked on another machine", str(self.lab.status()["refused_calls"]))

    def test_a_lock_on_one_of_the_machines_folders_excludes_other_programs(self):  # bug 741
        lab = self.start_server(obliging.COMMAND, storage=None)
        client, folder = self.connect(lab), os.open(self.data, os.O_RDONLY)
        self.addCleanup(os.close, folder)
        self.assertIsNone(ask(client, f"exec(\"import fcntl; folder = os.open('{self.data}', 0)\", globals())"))
        fcntl.flock(folder, fcntl.LOCK_EX)
        self.assertEqual(ask(client, "fcntl.flock(folder, fcntl.LOCK_SH | fcntl.LOCK_NB)"), "EAGAIN")
        fcntl.flock(folder, fcntl.LOCK_UN)
        self.assertIsNone(ask(client, "fcntl.flock(folder, fcntl.LOCK_SH)"))
        for _ in range(2):  # The second survivor has the lock only from a checkpoint.
            lab.wait_protected()
            lab.kill("primary")
            self.assertRaises(BlockingIOError, fcntl.flock, folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            lab.restart()

    def test_a_wait_for_a_lock_that_only_the_primarys_machine_has_is_no_hang(self):  # bug 955
        lab = self.start_server(obliging.COMMAND, storage=None)
        client, files = self.connect(lab), self.give_each_machine_its_own_file(lab)
        fcntl.flock(files["a"], fcntl.LOCK_EX)
        client.sendall(f"__import__('fcntl').flock(open('{self.data}/cards'), {fcntl.LOCK_SH})".encode())
        self.assertEqual(select.select([client], [], [], 1.5)[0], [])
        fcntl.flock(files["a"], fcntl.LOCK_UN)
        self.assertEqual(client.recv(99), b"None")

    def test_a_mapping_that_is_grown_shows_all_that_another_program_has_written(self):  # bug 820
        self.assert_grown_mapping_shows_all(flags=1)

    def test_so_does_one_that_may_not_move(self):  # bug 933
        self.assert_grown_mapping_shows_all(flags=0)

    def assert_grown_mapping_shows_all(self, flags):
        self.deploy("cards", "4111;")
        client = self.connect(self.start_server(obliging.COMMAND, storage=None))
        mapping = f"""
import ctypes
libc = ctypes.CDLL(None)
libc.mmap.restype = libc.mremap.restype = ctypes.POINTER(ctypes.c_char)
cards = libc.mremap(libc.mmap(None, 8192, 1, 1, os.open("{self.data}/cards", 0), None), 8192, 5, 0)
"""
        self.assertIsNone(ask(client, f"exec({mapping!r}, globals())"))
        with open(self.data / "cards", "r+") as file:
            file.write("4222;" * 1000)
        self.assertEqual(ask(client, f"libc.mremap(cards, 5, 5000, {flags})[:5000].count(b'4222;')"), 1000)

    def test_a_job_cannot_be_removed_and_the_servers_own_file_outlasts_a_failover(self):
        self.deploy("job", "pay")
        lab = self.start_server(obliging.COMMAND, verify=True)
        client = self.connect(lab)
        self.assertEqual(ask(client, f"os.unlink('{self.data}/job')"), "EROFS")
        self.assert_advised(lab)
        self.assertEqual(ask(client, f"open('{self.data}/pid', 'w').write('2')"), 1)
        lab.kill("primary")
        self.assertEqual(ask(client, f"open('{self.data}/pid').read()"), "2")
        self.assertEqual(os.listdir(self.data), ["job"])


class WithAVolume(FolderTest):
    cores = 2

    @on_cores(4)
    def test_a_spool_has_each_job_once_through_the_ordeal(self):
        jobs = [f"job{number:04}" for number in range(2000)]
        for job in jobs:
            self.deploy(job, job)
        lab = self.start_server(obliging.COMMAND, verify=True, set=[self.volume, f"guest.folder={self.data}"])
        client, done = self.connect(lab), []

        def take_next():
            done.append(ask(client, "(open(job := min(os.listdir())).read(), os.unlink(job))[0]"))
            return len(done)

        self.ordeal(lab, take_next)
        self.assertEqual(done, jobs[: len(done)])
        self.assertEqual(ask(client, "len(os.listdir())"), len(jobs) - len(done))
        self.assertEqual(lab.status()["refused_calls"], [])

    def test_a_power_cut_brings_back_the_last_state_and_not_the_disks_files(self):
        self.deploy("balance", "1000")
        self.deploy("job", "pay")
        other = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(other, 0o755)
        lab = self.start_server(obliging.COMMAND, storage="checkpoint", set=[self.volume])
        client = self.connect(lab, timeout_s=30)
        for path, text in ((self.data / "balance", "100"), (f"{other}/pid", "2"), (f"{other}/users", "old")):
            self.assertEqual(ask(client, f"open('{path}', 'w').write('{text}')"), len(text))
        self.assertIsNone(ask(client, f"os.unlink('{self.data}/job')"))
        lab.fault("kill all")
        Path(other, "users").write_text("new")
        lab.restart()
        found = f"os.listdir('{self.data}'), open('{self.data}/balance').read(), open('{other}/pid').read()"
        self.assertEqual(ask(client, found), (["balance"], "100", "2"))
        self.assertEqual(ask(client, f"open('{other}/users').read()"), "ESTALE")

    def test_a_mapping_that_follows_its_growing_file_is_seldom_copied(self):  # bug 678
        lab = self.start_server(obliging.COMMAND, storage=None, set=[self.volume, f"guest.folder={self.data}"])
        client = self.connect(lab, timeout_s=30)
        self.assertIsNone(ask(client, f"exec({GROWING!r}, globals())"))
        self.assertLessEqual(ask(client, "moves"), 2)
        self.assertIs(ask(client, "table[:] == os.pread(file, 1 << 30, 0) == expected"), True)
        self.assertIs(ask(client, "table.close() or os.pread(file, 1 << 30, 0) == expected"), True)

    def test_a_hole_that_cannot_be_punched_is_named(self):  # bug 683
        lab = self.start_server(obliging.COMMAND, storage=None, set=[self.volume])
        punch = f"__import__('ctypes').CDLL(None).fallocate(os.open('{self.data}/x', os.O_RDWR | os.O_CREAT), 3, 0, 1)"
        self.assertEqual(ask(self.connect(lab), punch), -1)
        lab.wait_for("its name", lambda status: "fallocate" in json.dumps(status["refused_calls"]))

    def test_create_says_what_it_starts_from(self):
        self.deploy("cards", "x" * 5000)
        os.mkfifo(self.data / "pipe")
        for path in (self.data / "cards", self.data):
            os.utime(path, (0, 86400))
        lab = self.start_lab(unstarted=True, set=[f'guest.volumes=["{self.data}", "{self.data}-missing"]'])
        said = lab.output_of("a", "create", "--discard-state", "--yes")
        self.assertIn(f"{self.data} will start from this machine's disk: 1 names and 8 KiB", said)
        self.assertIn("last written at 1970-01-02 00:00:00 UTC", said)
        self.assertIn("1 sockets, named pipes and devices are left out", said)
        self.assertIn(f"{self.data}-missing will start empty", said)

    def test_and_refuses_one_that_has_no_room(self):
        lab = self.start_lab(unstarted=True, set=[self.volume, "guest.files_mib=1"])
        self.deploy("cards", "x" * (2 << 20))
        result = lab.abreast("a", "create", "--discard-state", "--yes")
        self.assertEqual(result.returncode, 1)
        self.assertIn("guest.files_mib", result.stderr)

    def test_one_that_a_sandbox_hides_from_the_replica_does_not_start_empty(self):  # bug 673
        self.deploy("cards", "4111")
        lab = self.start_lab(unstarted=True, storage=None, set=[self.volume])
        self.assertIn("will start from this machine's disk", lab.output_of("a", "create", "--discard-state", "--yes"))
        hide = f'mount -t tmpfs none {self.data}; exec "$@"'
        state = self.enterContext(tempfile.TemporaryDirectory())
        replica = ["env", f"STATE_DIRECTORY={state}", built("abreast"), "run", lab.layout.file("a.toml")]
        command = ["timeout", "-sKILL", "20", "unshare", "--mount", "sh", "-ec", hide, "sh", *replica]
        result = subprocess.run(lab.layout.inside("a", command), capture_output=True, text=True)
        self.assertIn(f"saw files in the volume {self.data}, but this process sees none", result.stderr)
        self.assertEqual(result.returncode, 1)


class Commands(FolderTest):
    cores = 1

    def test_the_doctor_names_the_folder_to_add_and_is_content_once_it_is(self):
        self.deploy("journal", "")
        server = [*obliging.COMMAND[:-1], f"open('{self.data}/journal', 'a')\n{obliging.SERVER}"]
        result = abreast("doctor", "--", *server)
        self.assertEqual(result.returncode, 1)
        self.assertRegex(" ".join(result.stdout.split()), f"obstacle open .*{self.advice}")
        report = json.loads(abreast("doctor", "--json", "--volume", self.data, "--", *server).stdout)
        self.assertEqual((report["can_protect"], report["refused_calls"]), (True, []))

    def test_init_writes_the_volumes(self):
        def init(*volumes):
            words = "--service cards --address 198.18.0.10 --interface eth0 --machine a=198.18.0.2"
            words += " --etcd http://198.18.0.4:2379" + "".join(f" --volume {path}" for path in volumes)
            return abreast("init", "--out", self.data / "out", *words.split(), "--", "/usr/bin/memcached")

        self.assertIn("absolute", init("spool").stderr)
        self.assertEqual(init("/srv/cards", "/srv/spool").returncode, 0)
        written = tomllib.loads((self.data / "out/a/abreast.toml").read_text())
        self.assertEqual(written["guest"]["volumes"], ["/srv/cards", "/srv/spool"])
