"""Long histories on a mounted volume, through failovers, checked against Linux or against clients."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab.single_faults import wait_steady
from support.servers import Repeating
from support.volumes import GUEST_USER, Program, VolumeTest, run

# The two lines that are marked step round what docs/mount.md gives as differences from Linux.
CALLS = """
import fcntl, stat, struct, zlib
os.umask(0o2)
files = {}
def close(slot):
    if slot in files:
        os.close(files.pop(slot))
        os.stat(".")  # marked: a flock() goes only a round trip after its close()
def reopen(slot, path, flags, mode):
    close(slot)
    files[slot] = os.open(path, flags, mode)
def write(slot, data):
    count = os.write(files[slot], data)
    if fcntl.fcntl(files[slot], fcntl.F_GETFL) & os.O_APPEND:
        os.lseek(files[slot], 0, os.SEEK_END)  # marked: the position after an append
    return count
def data(seed, size):
    return (b"%d," % seed * size)[:size]
def summary(data):
    return len(data), zlib.crc32(data)
def status(found):
    is_folder = stat.S_ISDIR(found.st_mode)
    return (oct(found.st_mode), found.st_uid, found.st_gid, found.st_nlink, None if is_folder else found.st_size,
            found.st_mtime_ns if found.st_mtime < 1000 else "now")
def lock(slot, command, kind, start, length):
    if stat.S_ISDIR(os.fstat(files[slot]).st_mode):
        return "folder"
    asked = struct.pack("hhqqi4x", kind, 0, start, length, 0)
    return struct.unpack("hhqqi4x", fcntl.fcntl(files[slot], command, asked))[0]
def flock(slot, how):
    return "folder" if stat.S_ISDIR(os.fstat(files[slot]).st_mode) else fcntl.flock(files[slot], how | fcntl.LOCK_NB)
def seek(slot, offset, whence):
    return "folder" if stat.S_ISDIR(os.fstat(files[slot]).st_mode) else os.lseek(files[slot], offset, whence)
def link(old, new):  # Whether another's file may be linked is a setting of the machine's.
    return os.link(old, new, follow_symlinks=False) if os.getuid() in (0, os.lstat(old).st_uid) else "another's"
def everything(folder="."):
    return [(path := f"{folder}/{name}", status(found := os.lstat(path)),
             os.readlink(path) if stat.S_ISLNK(found.st_mode) else everything(path) if stat.S_ISDIR(found.st_mode)
             else summary(open(path, "rb").read())) for name in sorted(os.listdir(folder))]
"""
NAMES = ["a", "b", "c", "d", "e"]
SLOTS = 4
FAULTS = ("kill a", "kill b", "kill-guest primary", "switchover", "kill-guest backup", "kill-guest primary")


def paths_in(folder):
    return sorted(str(path.relative_to(folder)) for path in folder.rglob("*"))


def random_call(draw, open_slots, paths):
    """As an expression for CALLS."""

    def path():
        known, name = draw.choice(paths or NAMES), draw.choice(NAMES)
        return repr(draw.choice([known, known, name, f"{known}/{name}", os.path.join(os.path.dirname(known), name)]))

    def some(*flags):
        return sum(flag for flag in flags if draw.random() < 0.3)

    slot, size = draw.choice(open_slots or [0]), draw.choice([0, 1, 7, 100, 5000, 70_000, 300_000])
    file, offset, mode = f"files[{slot}]", draw.randrange(20_000), draw.choice([0o777] * 6 + [0o755, 0o644, 0o600])
    flags = draw.choice([os.O_RDWR] * 4 + [os.O_RDONLY, os.O_WRONLY]) | some(os.O_TRUNC, os.O_APPEND, os.O_NOFOLLOW)
    flags |= draw.choice([0, os.O_CREAT, os.O_CREAT, os.O_CREAT | os.O_EXCL])
    data = f"data({draw.randrange(1000)}, {size})"
    span = f"{draw.randrange(10)}, {draw.randrange(10)}"
    kind = draw.choice(["fcntl.F_RDLCK", "fcntl.F_WRLCK"])
    calls = {
        f"reopen({draw.randrange(SLOTS)}, {path()}, {flags}, {mode})": 12,
        f"close({slot})": 1,
        f"write({slot}, {data})": 6 if size else 0,
        f"os.pwrite({file}, {data}, {offset})": 3,
        f"summary(os.read({file}, {size}))": 4,
        f"summary(os.pread({file}, {size}, {offset}))": 4,
        f"seek({slot}, {draw.randrange(-50, 500)}, {draw.randrange(3)})": 2,
        f"os.ftruncate({file}, {offset})": 1,
        f"os.posix_fallocate({file}, {offset}, {size + 1})": 1,
        f"os.fsync({file})": 1,
        f"status(os.fstat({file}))": 3,
        f"status(os.stat({path()}, follow_symlinks={draw.random() < 0.5}))": 4,
        f"os.access({path()}, {draw.choice([os.R_OK, os.W_OK])})": 1,
        f"sorted(os.listdir({draw.choice([path(), repr('.')])}))": 3,
        f"os.mkdir({path()}, 0o777)": 3,
        f"os.rmdir({path()})": 2,
        f"os.unlink({path()})": 4,
        f"os.rename({path()}, {path()})": 5,
        f"link({path()}, {path()})": 2,
        f"os.symlink({path()}, {path()})": 1,
        f"os.readlink({path()})": 1,
        f"os.truncate({path()}, {offset})": 1,
        f"os.chmod({path()}, {mode})": 2,
        f"os.utime({path()}, ns=(1, {draw.randrange(10**11)}))": 1,
        f"lock({slot}, fcntl.F_SETLK, {draw.choice([kind, kind, 'fcntl.F_UNLCK'])}, {span})": 6,
        f"lock({slot}, fcntl.F_OFD_SETLK, {draw.choice([kind, 'fcntl.F_UNLCK'])}, {span})": 2,
        f"lock({slot}, fcntl.F_GETLK, {kind}, {span}) == fcntl.F_UNLCK": 3,
        f"flock({slot}, fcntl.LOCK_{draw.choice(['SH', 'EX', 'UN'])})": 4,
    }
    return draw.choices(list(calls), calls.values())[0]


class AgainstLinux(VolumeTest):
    # More can be tried by hand, with other numbers in this variable.
    SEED = int(os.environ.get("ABREAST_FILE_SEED", "1"))
    LEAST_CALLS = 8000

    def fail_again_and_again(self, lab):
        """The programs' machines, c and d, may come to have any role, but never lose power."""
        for fault in FAULTS:
            wait_steady(lab)
            lab.switch_over() if fault == "switchover" else lab.fault(fault)
            time.sleep(0.3)
            lab.restart()

    def test_random_calls_of_the_server_and_two_machines_give_what_linux_gives(self):
        lab = self.start(spares=2, inject="all")
        users = [GUEST_USER, GUEST_USER, "root"]
        ours = [self.server, self.program("c", users[1]), self.program("d", users[2])]
        folder = self.make_folder()
        linuxs = [self.enterContext(Program(user=user)) for user in users]
        for actor in linuxs:
            run(actor, f"os.chdir('{folder}')")
        for actor in ours + linuxs:
            run(actor, CALLS)
        draw, history, successes = random.Random(self.SEED), [], 0
        with ThreadPoolExecutor() as pool:
            faults = pool.submit(self.fail_again_and_again, lab)
            while not faults.done() or len(history) < self.LEAST_CALLS:
                who = draw.randrange(len(users))
                call = random_call(draw, linuxs[who]("sorted(files)"), paths_in(folder))
                expected = linuxs[who](call)
                history.append(f"{['server', 'c', 'd'][who]}: {call} gives {expected}")
                successes += not isinstance(expected, str)
                self.assertEqual(ours[who](call), expected, "\n".join([f"call {len(history)}", *history[-30:]]))
            faults.result()
        self.assertEqual(ours[2]("everything()"), linuxs[2]("everything()"))
        self.assertGreater(successes, len(history) / 3)
        print(f"{len(history)} calls, of which {successes} succeeded")


SETTLING = """
import ctypes, mmap
code = mmap.mmap(-1, 4096, prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
code.write(bytes.fromhex("480fc7f0c3"))  # rdrand rax; ret
truly_random = ctypes.CFUNCTYPE(ctypes.c_uint64)(ctypes.addressof(ctypes.c_char.from_buffer(code)))
settlement = os.open("settlement", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
def approve(number):
    line = f"{number} {truly_random() if number % 200 == 0 else number * 7}\\n"
    os.write(settlement, line.encode())
    return line
"""


class Settlement(VolumeTest):
    storage = "checkpoint"

    def copy_from(self, machine):
        copy = self.make_folder() / "copy"
        self.shell(machine, f"cp settlement {copy}")
        return copy.read_text()

    def approve_through_failovers(self, lab, phase_s):
        """Gives the lines that clients were told, and the copies that were taken meanwhile."""
        run(self.server, SETTLING)
        told, copies = [], []
        with Repeating(lambda number: told.append(self.server(f"approve({number})")), pause_s=0):
            for _ in range(2):
                wait_steady(lab)
                least = len(told) + 1000
                lab.wait_for("approvals", lambda now: len(told) > least and now["miscompares_total"] > 0, phase_s)
                for machine in "abc":
                    known = "".join(told)
                    copies.append(self.copy_from(machine))
                    self.assertTrue(copies[-1].startswith(known), "It lacks what a client had been told.")
                lab.kill("primary")
                lab.restart()
        return told, copies

    def assert_file_has(self, told, copies):
        whole = "".join(told)
        self.assertTrue(all(map(whole.startswith, copies)), "Something that was read has been taken back.")
        for machine in "abc":
            self.assertEqual(self.copy_from(machine), whole)

    def test_the_file_has_exactly_what_clients_were_told(self):  # bug 159
        self.assert_file_has(*self.approve_through_failovers(self.start(spares=1, storage="none"), phase_s=10))

    def test_so_it_has_through_failovers_and_a_power_cut(self):
        lab = self.start(spares=1)
        told, copies = self.approve_through_failovers(lab, phase_s=60)  # Each approval waits for two disks.
        wait_steady(lab)
        self.shell("c", "echo counted >receipt")
        patient, first, last = self.client(timeout_s=60), len(told), len(told) + 400
        with ThreadPoolExecutor() as pool:
            approving = pool.submit(lambda: [told.append(patient(f"approve({each})")) for each in range(first, last)])
            time.sleep(0.1)
            lab.fault("kill all")
            self.assertFalse(approving.done())
            lab.restart(30)
            approving.result()
        self.assertEqual(self.shell("a", "cat receipt"), "counted\n")
        self.assert_file_has(told, copies)
