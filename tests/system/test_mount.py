"""Other programs see a volume's files at its path, on every machine, and use ordinary tools there."""

import contextlib
import hashlib
import os
import select
import signal
import socket
import sqlite3
import subprocess
import tempfile
import time
from pathlib import Path

from lab.layout import ARBITER, LINK, SERVICE_PORT, port
from lab.single_faults import wait_steady
from support import obliging, on_cores
from support.capture import Capture
from support.servers import Repeating
from support.volumes import GUEST_USER, VolumeTest, run
from test_upkeep import change_settings

FAULT_TAKES_MS = 100  # the lab's own command
LOCKING = """
import fcntl, signal, time
def lock(name, how=fcntl.LOCK_EX | fcntl.LOCK_NB, by=fcntl.lockf):
    if name not in files:
        files[name] = os.open(name, os.O_RDWR)
    by(files[name], how)
    return "ok"
files = {}
"""


class Tools(VolumeTest):
    cores = 2

    def test_every_machine_sees_at_once_what_any_other_or_the_server_has_written(self):
        self.put_on_disk("first", "from the disk\n")
        lab = self.start(spares=1, verify=True)
        for machine in "abc":
            self.assertEqual(self.shell(machine, "cat first"), "from the disk\n")
            self.shell(machine, f"echo {machine} >>shared; chmod 666 shared")
            self.assertEqual(self.server("os.write(os.open('shared', os.O_WRONLY | os.O_APPEND), b'.\\n')"), 2)
        expected = "a\n.\nb\n.\nc\n.\n"
        self.assertEqual(self.server("open('shared').read()"), expected)
        self.assertEqual([self.shell(machine, "cat shared") for machine in "abc"], [expected] * 3)

        large = Path(self.make_folder(), "large")
        large.write_bytes(os.urandom(8 << 20))
        self.shell("c", f"mkdir -p in/new; cp -p {large} in/new/part; mv in/new/part in/whole; ln -s whole in/link")
        digest = "__import__('hashlib').sha256(open('in/link', 'rb').read()).hexdigest()"
        self.assertEqual(self.server(digest), hashlib.sha256(large.read_bytes()).hexdigest())
        self.assertEqual(self.server("os.stat('in/whole').st_mtime_ns"), large.stat().st_mtime_ns)
        self.shell("b", f"cmp in/link {large}; rm -r in; df . >/dev/null")
        self.assertEqual(self.shell("a", "ls -a"), ".\n..\nfirst\nshared\n")
        self.assertEqual(os.listdir(self.volume), ["first"], "The disk is never written.")
        lab.checkpoint()
        status = lab.status()
        self.assertEqual((status["epoch"], status["miscompares_total"]), (1, 0))
        self.assertEqual(status["machines"]["b"]["images_differed_total"], 0)

    def test_inotify_tells_the_server_of_a_file_that_is_renewed_after_a_failover(self):
        close_write, moved_to = 0x8, 0x80
        lab = self.start(storage=None)
        run(self.server, "import ctypes, struct; libc = ctypes.CDLL(None); watcher = libc.inotify_init()")
        self.assertEqual(self.server(f"libc.inotify_add_watch(watcher, b'.', {close_write | moved_to})"), 1)
        survivor = lab.kill("primary")["primary"]
        next_event = "struct.unpack('4xI8x3s13x', os.read(watcher, 32))"
        self.shell(survivor, "echo secret >new")
        self.assertEqual(self.server(next_event), (close_write, b"new"))
        self.shell(survivor, "cat new; mv new key")
        self.assertEqual(self.server(next_event), (moved_to, b"key"))

    def test_an_open_file_is_never_cached_and_cannot_be_shared_by_mapping(self):
        self.put_on_disk("rate", "1.0")
        self.start()
        reader = self.program("b")
        run(reader, "import mmap; file = os.open('rate', os.O_RDWR)")
        for text in ("2.5", "10.75", "3"):
            run(self.server, f"with open('rate', 'w') as file: file.write('{text}')")
            self.assertEqual(reader("os.pread(file, 9, 0), os.fstat(file).st_size"), (text.encode(), len(text)))
        self.assertEqual(reader("mmap.mmap(file, 1)"), "ENODEV")
        self.assertEqual(reader("mmap.mmap(file, 1, access=mmap.ACCESS_READ)"), "ENODEV")
        result = self.try_shell("a", "sqlite3 wal.db 'pragma journal_mode=wal; create table cards (number)'")
        self.assertIn("disk I/O error", result.stderr)

    def test_a_file_that_the_server_keeps_replacing_is_always_there_and_whole(self):
        self.start()
        replacing = """
import time
def replace():
    while True:
        with open("state.new", "w") as file:
            file.write("whole")
        os.rename("state.new", "state")
        time.sleep(0.0002)
threading.Thread(target=replace).start()
time.sleep(0.01)
"""
        run(self.server, replacing)
        self.assertEqual(self.program("b")("{open('state').read() for _ in range(500)}"), {"whole"})

    def test_a_folder_that_the_server_has_moved_can_be_moved_on(self):
        self.start()
        program = self.program("b", GUEST_USER)
        run(program, "[os.makedirs(each) for each in ('new/job/parts', 'done', 'old')]")
        run(self.server, "os.rename('new/job', 'done/job')")
        self.assertIsNone(program("os.rename('done/job', 'old/job')"))
        run(program, "os.chdir('old/job/parts'); os.rename('../../job', '../../../new/job')")
        self.assertEqual(program(f"os.listdir('{self.volume}/new/job'), os.getcwd()"),
                         (["parts"], f"{self.volume}/new/job/parts"))

    def test_a_full_volume_refuses_a_write_and_a_removal_makes_room(self):
        self.start(set=["guest.files_mib=4"])
        self.assertIn("No space left", self.try_shell("b", "head -c 5M /dev/zero >large").stderr)
        self.shell("b", "rm large; head -c 3M /dev/zero >smaller")

    def open_beside_removals(self, *users):
        """Gives what each user's opens came to: an error, or the file's owner."""
        self.volume.chmod(0o777)
        self.start(spares=1, storage=None)
        remover, *openers = map(self.program, "abc", ("root", *users))
        for program in remover, *openers:
            run(program, "import random, time\ndef soon(call): return time.sleep(random.random() / 50) or answer(call)")
        remover.begin("""any(soon("os.unlink('log')") == 0 for _ in range(9999))""")
        for opener in openers:
            run(opener, "def owner():\n with open('log', 'ab', 0) as file: return os.fstat(file.fileno()).st_uid")
            opener.begin("{soon('owner()') for _ in range(40)}")
        return [opener.result() for opener in openers]

    def test_an_open_that_may_create_outlasts_other_machines_removals(self):  # bug 981
        self.assertEqual(self.open_beside_removals("root", "root"), [{0}, {0}])

    def test_but_gets_no_file_that_another_user_has_just_made(self):
        _, found = self.open_beside_removals("root", "daemon")
        self.assertLessEqual(found, {1, "EACCES", "ESTALE"})
        # Two that begin within a round trip both find no file, and then one creation meets the other's.
        openers = self.program("a", GUEST_USER), self.program("b", "daemon")
        users = [opener("os.getuid()") for opener in openers]
        for opener in openers:
            run(opener, "def owner(name, mode): os.umask(0); return os.fstat(os.open(name, 0o101, mode)).st_uid")
        for name, mode in [(f"own{count}", 0o644) for count in range(10)] + [("shared", 0o666)]:
            for opener in openers:
                opener.begin(f"owner('{name}', {mode})")
            found = [opener.result() for opener in openers]
            maker = openers[0](f"os.stat('{name}').st_uid")
            self.assertIn(maker, users)
            self.assertEqual(found, [maker if user == maker or mode == 0o666 else "EACCES" for user in users])

    def test_permissions_hold(self):
        self.put_on_disk("cards", "4111", 0o600)
        self.put_on_disk("rates", "1.0")
        self.start()
        for script in ("cat cards", "echo >>rates", "touch new", "rm -f rates", "mv rates old", "chmod 666 rates"):
            self.assertRegex(self.try_shell("b", script, "daemon").stderr, "Permission denied|not permitted")
        self.assertEqual(self.shell("b", "cat rates", "daemon"), "1.0")
        self.assertEqual(self.shell("b", "cat cards", GUEST_USER), "4111")
        run(self.server, "os.chmod('rates', 0o600); os.mkdir('drop'); os.chmod('drop', 0o1777)")
        self.assertIn("Permission denied", self.try_shell("b", "cat rates", "daemon").stderr)
        made = self.shell("a", "umask 27; touch drop/job; stat -c '%U %a' drop/job", "daemon")
        self.assertEqual(made, "daemon 640\n")
        covered = self.try_shell("b", f"cat /run/abreast-disk{self.volume}/rates", "daemon")
        self.assertIn("Permission denied", covered.stderr)

    def test_no_network_shows_a_files_bytes_and_no_client_reaches_the_file_server(self):
        card = "4111111111111111"
        self.put_on_disk("cards", card * 1000)
        lab = self.start(spares=1)
        with Capture(lab, "c", network=LINK) as link, Capture(lab, "clients", received=True) as front:
            self.shell("c", "cp cards copy; cmp cards copy")
        self.assertGreater(sum(len(frame.data) for frame in link.frames), 16000)
        self.assertFalse([frame for frame in link.frames + front.frames if card.encode() in frame.data])
        with self.assertRaises(ConnectionRefusedError):
            self.connect(lab, port=1)


class OneOwner(VolumeTest):
    """Each of these had a wrong answer while the image lay over a disk that others wrote."""

    storage = "checkpoint"

    def test_a_card_that_sqlite3_blocks_is_refused_at_once(self):  # bug 157
        with contextlib.closing(sqlite3.connect(self.volume / "cards.db")) as database:
            database.executescript("create table cards (number, blocked); insert into cards values (1, 0), (2, 0)")
        os.chmod(self.volume / "cards.db", 0o666)
        lab = self.start(spares=1)
        run(self.server, "import sqlite3; cards = sqlite3.connect('cards.db', isolation_level=None)")
        approved = "cards.execute('select number from cards where not blocked').fetchall()"
        self.assertEqual(self.server(approved), [(1,), (2,)])
        self.shell("b", "sqlite3 cards.db 'update cards set blocked = 1 where number = 1'")
        self.assertEqual(self.server(approved), [(2,)])

        run(self.server, "cards.execute('begin immediate'); cards.execute('insert into cards values (3, 0)')")
        block = "sqlite3 cards.db 'update cards set blocked = 1 where number = 2; pragma integrity_check'"
        self.assertIn("database is locked", self.try_shell("c", block).stderr)
        wait_steady(lab)
        lab.kill("primary")
        self.assertIn("database is locked", self.try_shell("c", block).stderr)
        run(self.server, "cards.execute('commit')")
        self.assertEqual(self.shell("c", block), "ok\n")
        self.assertEqual(self.server(approved), [(3,)])

    def test_redis_takes_the_users_that_were_deployed_after_it_saved_its_own(self):  # bug 158
        users = "user default on nopass ~* &* +@all\nuser till on >%s ~* +@all\n"
        self.put_on_disk("users.acl", users % "old")
        options = ["--port", "6379", "--save", "", "--protected-mode", "no", "--aclfile", f"{self.volume}/users.acl"]
        connection = self.connect(self.start(guest=["redis-server", *options]), port=6379)

        def say(command):
            connection.sendall(f"{command}\r\n".encode())
            return connection.recv(4096).decode().split()[0]

        self.assertEqual(say("ACL SAVE"), "+OK")
        self.shell("b", f"printf '{users % 'new'}' >new; mv new users.acl")
        self.assertEqual([say(each) for each in ("ACL LOAD", "AUTH till old", "AUTH till new")],
                         ["+OK", "-WRONGPASS", "+OK"])

    def test_a_job_is_seen_however_it_comes_to_a_name_that_the_server_has_removed(self):  # bug 33
        self.put_on_disk("job", "first\n")
        self.put_on_disk("original", "linked\n")
        self.start()
        take = "open('job').read(), os.remove('job'), os.path.exists('job')"
        self.assertEqual(self.server(take), ("first\n", None, False))
        ways = {"echo second >>job": "second\n", "touch job": "", "ln -f original job": "linked\n"}
        for way, text in (ways | {"cp original job": "linked\n"}).items():
            self.shell("b", way)
            self.assertEqual(self.server(take), (text, None, False))
            self.assertEqual(self.shell("a", "ls"), "original\n")

    def test_a_finished_job_stays_gone_and_an_open_one_keeps_its_bytes(self):  # bug 141
        lab = self.start()
        self.shell("a", "mkdir -m 777 spool; echo pay >spool/job; echo heading >batch")
        run(self.server, "os.remove('spool/job'); spool = os.open('spool', os.O_RDONLY)")
        run(self.server, "batch = open('batch'); os.remove('batch')")
        self.shell("b", "mv spool old; mkdir spool; echo late >old/next; printf 'heading\\nof the next\\n' >batch")
        wait_steady(lab)
        lab.kill("primary")
        self.assertEqual(self.server("os.listdir('old'), os.listdir(spool), batch.read()"),
                         (["next"], ["next"], "heading\n"))

    def test_no_number_of_removals_hides_a_file_and_no_disk_adds_one(self):  # bug 116
        lab = self.start(storage="none")
        self.shell_on_disk("b", "touch only-on-the-disk")
        self.shell("b", "touch $(seq -f job9%08g 200)")
        jobs = "for job in range({0}, {0} + 5000): os.close(os.open(f'job{{job:09}}', os.O_CREAT)); " \
               "os.remove(f'job{{job:09}}')"
        for first in range(0, 300_000, 5000):
            run(self.server, jobs.format(first))
        wait_steady(lab)
        lab.kill("primary")
        self.assertEqual(self.server("sum(os.path.exists(f'job9{job:08}') for job in range(1, 201))"), 200)
        self.assertEqual(self.server("len(os.listdir())"), 200)
        self.assertEqual(self.shell("b", "ls | wc -l"), "200\n")


class Locks(VolumeTest):
    storage = "checkpoint"

    def setUp(self):
        super().setUp()
        self.put_on_disk("ledger")
        self.put_on_disk("batch")

    def lockers(self, *machines):
        programs = [self.program(machine) for machine in machines]
        for actor in (self.server, *programs):
            run(actor, LOCKING)
        return programs

    def test_a_wait_for_a_lock_ends_with_the_lock_or_a_signal_and_holds_up_nothing(self):
        self.start()
        (waiter,) = self.lockers("b")
        for by in ("fcntl.lockf", "fcntl.flock"):
            self.assertEqual(self.server(f"lock('ledger', by={by})"), "ok")
            self.assertEqual(waiter(f"lock('ledger', by={by})"), "EAGAIN")
            run(waiter, "signal.signal(signal.SIGALRM, lambda *_: 1 / 0); signal.setitimer(0, 0.1)")
            self.assertEqual(waiter(f"lock('ledger', fcntl.LOCK_EX, {by})"), "ZeroDivisionError")
            waiter.begin(f"lock('ledger', fcntl.LOCK_EX, {by})")
            self.shell("b", "sleep 0.2; echo meanwhile >batch")
            self.assertEqual(self.server(f"lock('ledger', fcntl.LOCK_UN, {by})"), "ok")
            self.assertEqual(waiter.result(), "ok")
            self.assertEqual(self.server(f"lock('ledger', by={by})"), "EAGAIN")
            waiter.begin("time.sleep(0.2), os.close(files.pop('ledger'))")
            self.assertEqual(self.server(f"lock('ledger', fcntl.LOCK_EX, {by})"), "ok")
            waiter.result()
            run(self.server, "os.close(files.pop('ledger'))")

    def test_a_lock_outlasts_failovers_and_goes_within_a_second_of_its_machine(self):
        lab = self.start(spares=1)
        primarys, spares = self.lockers("a", "c")
        self.assertEqual(primarys("lock('ledger')"), "ok")
        self.assertEqual(spares("lock('batch'), lock('batch', by=fcntl.flock)"), ("ok", "ok"))
        wait_steady(lab)
        lab.fault("kill primary")
        self.assertEqual(self.server("lock('ledger', fcntl.LOCK_EX)"), "ok")
        self.assertLess(time.time() * 1000 - lab.faults[-1][0], 1000 + FAULT_TAKES_MS)
        lab.restart()
        lab.switch_over()
        time.sleep(1)
        for by in ("fcntl.lockf", "fcntl.flock"):
            self.assertEqual(self.server(f"lock('batch', by={by})"), "EAGAIN")
        self.assertEqual(spares("os.write(files['batch'], b'still mine')"), 10)

    def test_a_primary_that_has_gone_deaf_frees_no_other_machines_lock(self):  # bug 675
        # The backup waits for longer than a mount may be silent.
        lab = self.start(set=["timing.peer_timeout_ms=600"])
        (holder,) = self.lockers("b")
        self.assertEqual(holder("lock('ledger')"), "ok")
        before = lab.wait_protected()
        lab.fault("cut inbound")
        lab.wait_new_epoch(before)
        self.assertEqual(self.server("lock('ledger')"), "EAGAIN")
        self.assertEqual(holder("os.write(files['ledger'], b'still mine')"), 10)

    def test_nor_does_one_that_hears_only_acks_and_so_goes_on_giving_the_time(self):  # bug 675
        def deafen(lab):
            # No bare ACK is as long. Nor can the primary put its backup out.
            rules = f'oifname "{port("a", LINK)}" ip length > 64 drop; oifname "{port("a", ARBITER)}" drop'
            table = f"table bridge deaf {{ chain on {{ type filter hook forward priority 0; {rules}; }}; }}"
            before = lab.wait_protected()
            self.assertEqual(lab.run_on("switch", ["nft", table]).returncode, 0)
            lab.wait_new_epoch(before)

        # Its lease lasts, and its input is not pushed back, for as long as a mount may be silent.
        self.assert_lock_outlasts(deafen, set=["timing.peer_timeout_ms=600", "timing.lag_limit_ms=350"])

    def assert_lock_outlasts(self, trouble, **options):
        lab = self.start(storage=None, **options)
        (holder,) = self.lockers("b")
        self.assertEqual(holder("lock('ledger')"), "ok")
        trouble(lab)
        self.assertEqual(self.server("lock('ledger')"), "EAGAIN")
        self.assertEqual(holder("os.write(files['ledger'], b'still mine')"), 10)

    def test_a_request_that_crashes_the_server_frees_no_lock(self):  # bug 929
        def crash(lab):
            self.assertRaises(ConnectionResetError, self.client(60), "os.abort()")
            lab.wait_protected(60)

        self.assert_lock_outlasts(crash)

    def test_a_stuck_mount_holds_nothing_up_and_its_handles_then_give_eio(self):
        self.put_on_disk("large", "x" * (16 << 20))
        lab = self.start()
        stuck, other = self.lockers("b", "a")
        self.assertEqual(stuck("lock('ledger')"), "ok")
        reader = self.program("b")
        reader.begin("[len(open('large').read()) for _ in range(1000)]")
        time.sleep(0.2)
        mount = self.mount_process("b")
        os.kill(mount, signal.SIGSTOP)
        began = time.monotonic()
        with contextlib.ExitStack() as stack:
            stack.callback(os.kill, mount, signal.SIGCONT)
            self.assertEqual(other("lock('ledger', fcntl.LOCK_EX)"), "ok")
            self.assertLess(time.monotonic() - began, 1)
            self.assertEqual(self.server("os.truncate('large', 1), open('large').read()"), (None, "x"))
        self.assertEqual(stuck("os.write(files['ledger'], b'too late')"), "EIO")
        self.assertEqual(stuck("open('ledger').read()"), "")
        status = lab.status()
        self.assertEqual((status["protected"], status["epoch"]), (True, 1))


class Outages(VolumeTest):
    cores = 2

    @on_cores(4)
    def test_each_append_is_applied_once_through_every_kind_of_failover(self):
        lab = self.start(spares=2, inject="all", storage="checkpoint")
        wait_steady(lab)
        writer = self.program("d")
        run(writer, "file = os.open('lines', os.O_WRONLY | os.O_CREAT | os.O_APPEND)")

        def append(number):
            self.assertEqual(writer(f"os.write(file, b'%9d\\n' % {number}), os.mkdir('x'), os.rmdir('x')"),
                             (10, None, None))

        with Repeating(append, pause_s=0) as appending:
            for fault in ("kill-guest primary", "kill-guest backup", "switchover", "kill a", "kill b"):
                wait_steady(lab)
                before = appending.progress()
                lab.switch_over() if fault == "switchover" else lab.fault(fault)
                time.sleep(0.5)
                lab.restart()
                self.assertGreater(appending.progress(), before)
        self.assertEqual(self.shell("c", "cat lines").split(), [str(each) for each in range(appending.steps)])

    def test_a_machine_that_is_cut_off_fails_loudly_and_shows_nothing_stale(self):
        self.put_on_disk("rates", "stale")
        lab = self.start(spares=1)
        self.shell("c", "echo new >rates")
        lab.fault("cut c")
        for command in (["cat", f"{self.volume}/rates"], ["ls", str(self.volume)]):
            result = lab.run_on("c", command)
            self.assertEqual(result.stdout, "")
            self.assertIn("Input/output error", result.stderr)
        self.assertIn("The service doesn't answer", lab.log("c"))
        lab.fault("heal")
        self.assertEqual(self.shell("c", "cat rates"), "new\n")

    def test_a_mount_that_ends_leaves_the_disk_covered_and_can_be_started_again(self):
        self.put_on_disk("rates", "stale")
        lab = self.start()
        self.shell("b", "echo new >rates")
        mount = self.mount_process("b")
        command = Path(f"/proc/{mount}/cmdline").read_text().split("\0")[:-1]
        for _ in range(3):
            ended = os.pidfd_open(mount)
            self.addCleanup(os.close, ended)
            os.kill(mount, signal.SIGKILL)
            select.select([ended], [], [], 10)  # Linux gives ECONNABORTED to a call that it had already queued.
            self.assertIn("not connected", lab.run_on("b", ["cat", f"{self.volume}/rates"]).stderr)
            process = subprocess.Popen(lab.layout.on("b", command), stderr=subprocess.PIPE, text=True)
            self.addCleanup(process.communicate)
            self.addCleanup(process.kill)
            self.assertIn("is mounted", process.stderr.readline())
            self.assertEqual(self.shell("b", "cat rates"), "new\n")
            mount = process.pid
        self.assertEqual(self.shell("b", "grep -c fuse.abreast /proc/self/mounts"), "2\n")

    def test_the_status_tells_of_a_volume_that_has_been_unmounted(self):
        lab = self.start()
        self.assertEqual(lab.report("b", "status")["advice"], [])
        self.assertEqual(lab.run_on("b", ["umount", str(self.volume)]).returncode, 0)
        self.assertIn(f"The volume {self.volume} is not mounted", lab.output_of("b", "status"))

    def test_and_of_one_whose_mount_has_ended_which_no_stray_signal_does(self):  # bug 679
        self.put_on_disk("rates", "1.0")
        lab = self.start(storage=None)
        mount = self.mount_process("b")
        for number in (signal.SIGHUP, signal.SIGUSR1):
            os.kill(mount, number)
        self.assertEqual(self.shell("b", "cat rates"), "1.0")
        os.kill(mount, signal.SIGTERM)
        lab.wait_for("the advice", lambda _: "its mount has ended" in str(lab.report("b", "status")["advice"]))

    def mount_again(self, machine, awaited):
        """Gives the new mount's log, once that has those words."""
        lab, logged = self.lab, self.enterContext(tempfile.NamedTemporaryFile("r"))
        words = [os.path.join(lab.layout.scratch, "abreast"), "mount", lab.layout.configuration(machine)]
        mount = self.enterContext(subprocess.Popen(lab.layout.on(machine, words), stderr=logged))
        self.addCleanup(mount.kill)
        lab.wait_for(awaited, lambda _: awaited in Path(logged.name).read_text())
        return Path(logged.name)

    def test_nothing_is_hidden_that_a_program_writes_by_what_it_held_before_the_mount(self):
        spool = self.make_folder()
        (spool / "ledger").write_text("1")
        lab = self.start(storage=None, set=[f"guest.folder={spool}"])
        writer, worker = self.program("a"), self.program("a")
        run(writer, f"ledger = os.open('{spool}/ledger', os.O_WRONLY | os.O_APPEND)")
        run(worker, f"os.chdir('{spool}')")
        for machine in "ab":
            change_settings(lab, machine, "guest", volumes=[str(self.volume), str(spool)])
        lab.command("abreast", "primary", "deploy", "--timeout", "20", "--yes")
        log = self.mount_again("a", f"Process {max(writer.process.pid, worker.process.pid)} (python3) still holds")
        self.assertEqual(log.read_text().count("still holds"), 2, "The guests only seem to work there.")
        self.assertIn("Stop the programs", lab.output_of("a", "status"))
        self.assertIn("not connected", self.try_shell("a", f"cat {spool}/ledger").stderr)
        run(writer, "os.write(ledger, b'2'); os.close(ledger)")
        run(worker, "open('job', 'w').write('3'); os.chdir('/')")
        self.assertIn(f"{spool}/job", self.mount_again("a", f"{spool}/ledger").read_text())
        self.shell("a", f"mv /run/abreast-disk{spool}/* .")
        run(worker, f"os.chdir('/run/abreast-disk{spool}')")  # as an operator would
        self.mount_again("a", f"{spool} is mounted")
        self.shell("a", f"mv ledger job {spool}")
        self.assertEqual(self.client()("[open(name).read() for name in ('ledger', 'job')]"), ["12", "3"])

    def hides_no_file_of_a_volume_added_by(self, *command):
        spool = self.make_folder()
        (spool / "early").write_text("1")
        lab = self.start(storage=None)
        for machine in "ab":
            change_settings(lab, machine, "guest", volumes=[str(self.volume), str(spool)])
        lab.command("abreast", "primary", *command, "--yes")
        (spool / "late").write_text("2")  # on both machines' disks
        lab.wait_protected(30)
        for machine in "ab":
            self.assertIn(f"The volume {spool} is not mounted", lab.output_of(machine, "status"))
            log = self.mount_again(machine, str(spool))
            lab.wait_for("its name", lambda _: f"{spool}/late" in log.read_text())
            self.assertNotIn("early", log.read_text())
            self.assertIn("not connected", self.try_shell(machine, f"echo 3 >{spool}/later").stderr)
            self.assertIn("the mount would hide them", lab.output_of(machine, "status"))
            self.shell(machine, "touch other-volumes-work")
        self.shell("a", f"mv /run/abreast-disk{spool}/late .")
        self.mount_again("a", str(spool))
        self.shell("a", f"mv late {spool}")
        self.assertEqual(self.client()(f"[open('{spool}/' + name).read() for name in ('early', 'late')]"), ["1", "2"])
        self.assertNotIn(f"The volume {spool}", lab.output_of("a", "status"))

    def test_a_file_that_is_written_between_a_deploy_and_the_new_volumes_mount_is_not_hidden(self):
        self.hides_no_file_of_a_volume_added_by("deploy", "--timeout", "20")

    def test_nor_after_a_restart_as_configured(self):
        self.hides_no_file_of_a_volume_added_by("restart", "--as-configured")

    def test_a_disk_that_is_mounted_late_does_not_hide_the_volume(self):  # bug 674
        lab = self.start(storage=None)
        self.shell("a", "echo new >rates")
        disk = self.make_folder()
        (disk / "rates").write_text("stale")
        for count, (source, place) in enumerate(((disk.parent, self.volume.parent), (disk, self.volume)), 2):
            self.assertEqual(lab.run_on("b", ["mount", "-c", "--bind", str(source), str(place)]).stderr, "")
            lab.wait_for("another mount", lambda _: lab.log("b").count("is mounted.") == count)
            self.assertEqual(self.shell("b", f"cat rates /run/abreast-disk{self.volume}/rates"), "new\nstale")
        self.assertNotIn(str(self.volume), str(lab.report("b", "status")["advice"]))

    def test_a_fresh_start_fills_from_beneath_the_mount_and_old_handles_lead_nowhere(self):
        self.put_on_disk("rates", "from the disk")
        lab = self.start()
        self.shell("a", "echo changed >rates; mkdir old")
        program = self.program("b")
        run(program, "file = os.open('rates', os.O_RDONLY); os.chdir('old')")
        guests = [machine["guest_pid"] for machine in lab.status()["machines"].values()]
        hosts = [lab.state().nodes[machine].process[0] for machine in "ab"]
        # A backup that took over between the two deaths would exit at the second.
        for pids, number in ((hosts, signal.SIGSTOP), (guests, signal.SIGKILL), (hosts, signal.SIGCONT)):
            for pid in pids:
                os.kill(pid, number)
        lab.wait_for("the loss", lambda now: all(each["role"] == "spare" for each in now["machines"].values()))
        self.assert_starts_afresh(program)

    def test_so_it_is_on_a_spare_that_has_outlived_both_replicas_machines(self):
        self.put_on_disk("rates", "from the disk")
        lab = self.start(spares=1)
        backup = lab.status()["backup"]
        spare = "c" if backup == "b" else "b"
        self.shell("a", "echo changed >rates; mkdir old")
        program = self.program(spare)
        run(program, "file = os.open('rates', os.O_RDONLY); os.chdir('old')")
        for fault in (f"pause {spare}", "kill a", f"kill {backup}", "resume", "restart"):
            lab.fault(fault)
        self.assert_starts_afresh(program)

    def assert_starts_afresh(self, program):
        self.shell_on_disk("a", "echo ', and amended' >>rates; mkdir one two three")
        self.lab.output_of("a", "create", "--discard-state", "--yes")
        self.lab.wait_protected()
        self.assertEqual(self.shell("a", "cat rates"), "from the disk, and amended\n")
        self.assertEqual([program(each) for each in ("os.listdir()", "os.read(file, 9)")], ["ESTALE", "EIO"])

    def test_each_machine_of_a_fleet_mounts_each_services_volumes(self):
        lab = self.start_lab(pairs=2, spares=1, guest=obliging.COMMAND, unstarted=True)
        state = lab.state()
        volumes = {name: self.make_folder() for name in state.services}
        for name, volume in volumes.items():
            with open(lab.layout.file(f"services/{name}.toml"), "a") as file:
                file.write(f'[guest]\nvolumes = ["{volume}"]\n')
        lab.fault("restart")
        lab.wait_protected(30)
        for machine in state.machines:
            for name, volume in volumes.items():
                self.assertEqual(lab.run_on(machine, ["sh", "-c", f"echo {name} >>{volume}/seen"]).stderr, "")
        for name, volume in volumes.items():
            with lab.inside("clients"), socket.create_connection((state.services[name], SERVICE_PORT), 5) as client:
                seen = obliging.ask(client, f"open('{volume}/seen').read()")
            self.assertEqual(seen.split(), [name] * len(state.machines))

    def test_it_needs_no_arbiter_while_the_pair_is_well(self):
        self.put_on_disk("rates", "1.0")
        lab = self.start()
        lab.fault("kill arbiter")
        self.assertEqual([self.shell(machine, "cat rates") for machine in "ab"], ["1.0"] * 2)

    @on_cores(4)
    def test_nor_does_it_on_a_spare(self):  # bug 680
        self.put_on_disk("rates", "1.0")
        lab = self.start(spares=1, storage=None)
        wait_steady(lab)
        lab.fault("kill arbiter")
        self.assertEqual([self.shell(machine, "cat rates") for machine in "abc"], ["1.0"] * 3)
