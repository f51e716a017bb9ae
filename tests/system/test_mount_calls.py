"""Each way to read and write a file gives on a mount what it gives on a local disk, with writers on two machines."""

import contextlib
import errno
import glob
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from lab import processes
from lab.layout import ROOT
from support import on_cores
from support.volumes import GUEST_USER, Program, VolumeTest, run

WAYS = """
import mmap
def open_at(path, flags=0):
    global file
    file = os.open(path, os.O_RDWR | os.O_CREAT | flags)
def through_pipe(move):
    source, sink = os.pipe()
    return os.read(source, count) if (count := move(sink)) else b""
def copied():
    copy = os.open("copy", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    return os.pread(copy, os.copy_file_range(file, copy, 4096, 0), 0)
def mapped():
    with mmap.mmap(file, 0, mmap.MAP_PRIVATE) as memory:
        return memory[:]
def scattered():
    pieces = [bytearray(7) for _ in range(100)]
    count = os.preadv(file, pieces, 0)
    return b"".join(pieces)[:count]
def in_pipe(data):
    source, sink = os.pipe()
    os.write(sink, data)
    return source
def in_file(data):
    source = os.open("source", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    os.write(source, data)
    return source
"""
# A writev by Linux's AIO, at offset 0.
SUBMITTING = """
import ctypes, struct
call, context = ctypes.CDLL(None).syscall, ctypes.c_long()
call(206, 1, ctypes.byref(context))
def submit(file, pieces, flags=0, address=None):
    pieces, event = [ctypes.create_string_buffer(bytes(each), len(each)) for each in pieces], (ctypes.c_long * 4)()
    places = [struct.pack("QQ", address or ctypes.addressof(it), len(it)) for it in pieces]
    vectors = ctypes.create_string_buffer(b"".join(places))
    order = struct.pack("12xIH2xIQQ24x", flags, 8, file, ctypes.addressof(vectors), len(pieces))
    call(209, context, 1, ctypes.byref(ctypes.c_char_p(order)))
    call(208, context, 1, 1, event, None)
    return event[2]
"""
# Has a worker of io_uring's write b"XX" at offset 0. It is born while its parent appends to another file.
RING = """
import ctypes, struct, time
call, setup = ctypes.CDLL(None).syscall, ctypes.create_string_buffer(120)
ring = call(425, 8, setup)
_, tail, _, _, _, _, array = struct.unpack_from("7I", setup, 40)
done_at = struct.unpack_from("2I", setup, 80)[1]
queues, orders = mmap.mmap(ring, 4096), mmap.mmap(ring, 512, offset=0x10000000)
pause, data = (ctypes.c_long * 2)(0, 200_000_000), ctypes.create_string_buffer(b"XX")
struct.pack_into("BB2xiqQI", orders, 0, 11, 8, -1, 0, ctypes.addressof(pause), 1)
struct.pack_into("BB2xiqQI", orders, 64, 23, 16, file, 0, ctypes.addressof(data), 2)
struct.pack_into("2I", queues, array, 0, 1)
struct.pack_into("I", queues, tail, 2)
log = os.open("log", os.O_RDWR | os.O_CREAT)
assert call(426, ring, 2, 0, 0, 0, 0) == 2
while struct.unpack_from("I", queues, done_at)[0] < 2:
    os.pwritev(log, [b"XX"], -1, os.RWF_APPEND)
"""
# Has io_uring append b"XX" while its thread waits in a write to a full pipe.
INTERRUPTING = """
setup = ctypes.create_string_buffer(120)
waiting = call(425, 2, setup)
queues, orders = mmap.mmap(waiting, 4096), mmap.mmap(waiting, 128, offset=0x10000000)
pause, data = (ctypes.c_long * 2)(0, 200_000_000), ctypes.create_string_buffer(b"XX")
struct.pack_into("BB2xiqQI", orders, 0, 11, 8, -1, 0, ctypes.addressof(pause), 1)
struct.pack_into("B3xiqQII", orders, 64, 23, file, 0, ctypes.addressof(data), 2, os.RWF_APPEND)
struct.pack_into("2I", queues, struct.unpack_from("I", setup, 64)[0], 0, 1)
struct.pack_into("I", queues, struct.unpack_from("I", setup, 44)[0], 2)
source, sink = os.pipe()
os.write(sink, bytes(1 << 16))
threading.Timer(0.6, os.read, (source, 1 << 16)).start()
assert call(426, waiting, 2, 0, 0, 0, 0) == 2
os.write(sink, b"YY")
call(426, waiting, 0, 2, 1, 0, 0)
result = struct.unpack_from("i", queues, struct.unpack_from("I", setup, 100)[0] + 24)[0]
"""
# A writev by io_uring, and a truncation.
RINGING = """
import ctypes, struct
call = ctypes.CDLL(None).syscall
def by_ring(opcode, file, offset, address=0, length=0, flags=0):
    setup = ctypes.create_string_buffer(120)
    ring = call(425, 1, setup)
    with mmap.mmap(ring, 4096) as queues, mmap.mmap(ring, 64, offset=0x10000000) as orders:
        struct.pack_into("B3xiqQII", orders, 0, opcode, file, offset, address, length, flags)
        struct.pack_into("I", queues, struct.unpack_from("I", setup, 44)[0], 1)
        assert call(426, ring, 1, 1, 1, 0, 0) == 1
        result = struct.unpack_from("i", queues, struct.unpack_from("I", setup, 100)[0] + 8)[0]
    os.close(ring)
    return result
def ring(file, pieces, flags=0, offset=0):
    pieces = [ctypes.create_string_buffer(bytes(each), len(each)) for each in pieces]
    vectors = ctypes.create_string_buffer(b"".join(struct.pack("QQ", ctypes.addressof(it), len(it)) for it in pieces))
    return by_ring(2, file, offset, ctypes.addressof(vectors), len(pieces), flags)
def truncate(file, size):
    return by_ring(55, file, size)
"""
READS = ["os.pread(file, 4096, 0)", "scattered()", "mapped()"]
CACHED_READS = [
    "through_pipe(lambda sink: os.sendfile(sink, file, 0, 4096))",
    "through_pipe(lambda sink: os.splice(file, sink, 4096, 0))",
    "copied()",
]
WRITES = [
    "os.pwrite(file, {data}, {at})",
    "os.pwritev(file, [{data}[:3], {data}[3:]], {at})",
    "os.splice(in_pipe({data}), file, 10, None, {at})",
    "os.copy_file_range(in_file({data}), file, 10, 0, {at})",
    "(os.lseek(file, {at}, 0), os.sendfile(file, in_file({data}), 0, 10))[1]",
]


def link_of(path):
    with contextlib.suppress(OSError):
        return os.readlink(path)
    return ""


class AsOnADisk(VolumeTest):
    storage = None

    def start_programs(self, text="0", flags=0, **options):
        """One on each machine, and one on a local disk."""
        self.put_on_disk("cards", text)
        self.start(**options)
        local = self.enterContext(Program())
        run(local, f"os.chdir('{self.make_folder()}'); open('cards', 'w').write('{text}')")
        programs = self.program("a"), self.program("b"), local
        for program in programs:
            run(program, f"{WAYS}{SUBMITTING}{RINGING}\nopen_at('cards', {flags})")
        return programs

    def test_every_read_sees_every_kind_of_write(self):  # bug 671
        *machines, local = self.start_programs()
        for count, write in enumerate(WRITES * 2):
            writer, reader = machines[count % 2], machines[1 - count % 2]
            for program in (writer, local):
                self.assertEqual(program(write.format(data=b"%d" % count * 10, at=count // 3 * 7)), 10)
            for read in CACHED_READS:
                self.lab.wait_for(f"{read} to see {write}", lambda _: reader(read) == local(read))
            for read in READS:
                self.assertEqual(reader(read), local(read))
            # So its next reads are of pages that were cached before the other's write.
            self.assertEqual(writer(CACHED_READS[0]), local(CACHED_READS[0]))

    def test_sendfile_sees_a_write_at_once(self):  # bug 671
        writer, reader, _ = self.start_programs()
        written, seen = [b"%d" % count for count in range(10)], []
        for data in written:
            self.assertEqual(writer(f"os.pwrite(file, {data}, 0)"), 1)
            seen.append(reader(CACHED_READS[0]))
        self.assertEqual(seen, written)

    def test_no_cached_read_needs_a_new_size_or_time_to_see_the_servers_store(self):  # bug 671
        _, reader, _ = self.start_programs()
        run(self.server, f"{WAYS}\nopen_at('cards'); memory = mmap.mmap(file, 1)")
        for count, read in enumerate(CACHED_READS * 2):
            run(self.server, f"memory[:] = b'{count}'")
            self.assertEqual(reader(read), b"%d" % count)

    def read_at_the_last_known_end(self, read):
        writer, reader, _ = self.start_programs("")
        self.assertEqual(reader(read), b"")
        self.assertEqual(writer("os.write(file, b'4111')"), 4)
        return reader(read)

    def test_sendfile_sees_what_was_added_to_an_empty_file(self):  # bug 671
        self.assertEqual(self.read_at_the_last_known_end(CACHED_READS[0]), b"4111")

    def test_every_call_sees_a_write_that_returned_before_its_open(self):  # bug 671
        writer, reader, local = self.start_programs()
        waiting = "struct.unpack('i', __import__('fcntl').ioctl(file, 0x541B, bytes(4)))[0]"
        keeps_time = "(was := os.fstat(file), os.pwrite(file, b'7', 0), os.utime(file, ns=(0, was.st_mtime_ns)))[1]"
        for read in "copied()", waiting, "mapped()":
            for write in "os.pwrite(file, b'4111', os.fstat(file).st_size)", keeps_time, "os.ftruncate(file, 2)":
                self.assertEqual(reader(read), local(read))
                self.assertEqual(writer(write), local(write))
                run(reader, "open_at('cards')")
                self.assertEqual(reader(read), local(read), write)
            for program in writer, local:
                run(program, "os.pwrite(file, b'0', 0)")
            run(reader, "open_at('cards')")

    def test_copy_file_range_at_a_stale_end_gives_nothing_or_the_right_bytes(self):  # bug 671
        self.assertIn(self.read_at_the_last_known_end(CACHED_READS[2]), (b"", b"4111"))

    def test_for_the_size_an_fstat_is_as_good(self):  # bug 671
        self.assertEqual(self.read_at_the_last_known_end("os.fstat(file) and copied()"), b"4111")

    def test_in_an_outage_sendfile_gives_neither_cached_bytes_nor_an_end_of_file(self):  # bug 671
        _, reader, _ = self.start_programs()
        self.assertEqual(reader(CACHED_READS[0]), b"0")
        self.lab.fault("cut all")
        for offset in 1, 0:
            self.assertEqual(reader(f"os.sendfile(os.pipe()[1], file, {offset}, 1)"), "EIO")

    def test_with_o_direct_it_does(self):
        writer, reader, _ = self.start_programs()
        run(reader, "open_at('cards', os.O_DIRECT)")
        for count in range(1, 10):
            self.assertEqual(writer(f"os.pwrite(file, b'{count}' * {count}, 0)"), count)
            self.assertEqual(reader(CACHED_READS[count % 2]), b"%d" % count * count)

    def test_a_long_write_is_whole(self):
        writer, reader, _ = self.start_programs()
        data = "__import__('random').Random(1).randbytes(3_000_000)"
        self.assertEqual(writer(f"os.pwrite(file, {data}, 5)"), 3_000_000)
        self.assertIs(reader(f"os.pread(file, 4_000_000, 5) == {data}"), True)

    def count_torn_lines(self, pieces, write="os.writev"):
        *machines, _ = self.start_programs("", "os.O_APPEND")
        lines = [[letter * 8] * (pieces - 1) + [b"\n"] for letter in (b"a", b"b")]
        for machine, line in zip(machines, lines):
            # No piece lies across two pages.
            run(machine, f"page = memoryview(mmap.mmap(-1, 9)); page[:] = {line[0] + line[-1]}")
        for machine in machines:
            machine.begin(f"{{{write}(file, [page[:8]] * {pieces - 1} + [page[8:]]) for _ in range(50)}}")
        self.assertEqual([machine.result() for machine in machines], [{8 * pieces - 7}] * 2)
        found = Path(f"/proc/{self.mount_process('a')}/root{self.volume}/cards").read_bytes()
        self.assertEqual(sorted(found), sorted(b"".join(lines[0] + lines[1]) * 50))
        return 100 - sum(found.splitlines(True).count(b"".join(line)) for line in lines)

    def test_an_append_of_256_pieces_is_whole(self):  # bug 672
        self.assertEqual(self.count_torn_lines(256), 0)

    def test_an_append_of_as_many_pieces_as_linux_allows_is_whole(self):  # bug 672
        self.assertEqual(self.count_torn_lines(1024), 0)

    def test_so_is_one_by_aio(self):  # bug 672
        self.assertEqual(self.count_torn_lines(300, "submit"), 0)

    def test_so_is_one_by_io_uring_under_a_lock(self):  # bug 672
        flock = "__import__('fcntl').flock"
        locked = f"(lambda *words: ({flock}(file, 2), ring(*words), {flock}(file, 8))[1])"
        self.assertEqual(self.count_torn_lines(300, locked), 0)

    def test_and_one_of_256_pieces_without(self):  # bug 672
        self.assertEqual(self.count_torn_lines(256, "ring"), 0)

    def test_a_longer_one_has_each_byte_appended_once(self):  # bug 672
        self.count_torn_lines(300, "ring")  # which compares the bytes

    def test_many_pieces_are_written_once_wherever_they_lie_and_however_long(self):  # bug 672
        writer, _, local = self.start_programs("0123456789" * 500)
        for program in writer, local:
            run(program, "memory = memoryview(mmap.mmap(os.open('cards', 0), 0, mmap.MAP_PRIVATE, mmap.PROT_READ))")
            run(program, "open_at('out')")
        for pieces in "[b'%d' % at for at in range(700)]", "[memory[at:] for at in range(4700, 5000)]", (
            "[bytes([at % 251]) * 300 for at in range(1024)]"
        ):
            for write in f"os.writev(file, {pieces})", f"os.pwritev(file, {pieces}, 7)":
                self.assertEqual(writer(write), local(write))
                self.assertEqual(*(each("os.pread(file, 1 << 20, 0)") for each in (writer, local)))

    def test_a_calls_own_flag_decides_whether_it_appends(self):  # bug 980
        *machines, local = self.start_programs()
        no_append = 0x20
        for flags, offset, open_flags in ("os.RWF_APPEND", -1, 0), ("os.RWF_APPEND", 0, 0), (no_append, 1, os.O_APPEND):
            for program in *machines, local:
                run(program, f"open_at('cards', {open_flags})")
            for count in range(6):
                write = f"os.pwritev(file, [b'{count};'], {offset}, {flags})"
                self.assertEqual(machines[count % 2](write), local(write))
            self.assertEqual(machines[0](READS[0]), local(READS[0]))

    def test_so_does_that_of_a_call_by_aio(self):  # bug 980
        *machines, local = self.start_programs()
        for count, machine in enumerate(machines):
            for program in machine, local:
                self.assertEqual(program(f"submit(file, [b'{count};'], os.RWF_APPEND)"), 2)
        self.assertEqual([each(READS[0]) for each in (machines[0], local)], [b"00;1;"] * 2)

    def test_an_append_by_io_uring_is_refused_at_an_end_that_has_moved_and_then_works(self):  # bug 980
        *machines, _ = self.start_programs()
        self.assertEqual(machines[1]("ring(file, [b';'], os.RWF_APPEND)"), 1)
        for count in range(4):
            append = f"ring(file, [b'{count};'], os.RWF_APPEND)"
            self.assertEqual([machines[count % 2](append) for _ in range(3)], [-errno.EAGAIN, 2, 2])
        self.assertEqual(machines[0](READS[0]), b"0;0;0;1;1;2;2;3;3;")
        self.assertIsNone(machines[1]("os.ftruncate(file, 1)"))
        self.assertEqual([machines[0]("ring(file, [b'4'], os.RWF_APPEND)") for _ in range(2)], [-errno.EAGAIN, 1])
        self.assertEqual(machines[1](READS[0]), b"04")

    def test_with_the_runtime_of_0_1_0_it_is_refused_at_any_end_and_other_writes_work(self):  # bug 980
        writer, other, _ = self.start_programs(plant="old_runtime")
        self.assertEqual(writer("ring(file, [b'x'], os.RWF_APPEND)"), -errno.EOPNOTSUPP)
        self.assertEqual(other("os.pwritev(file, [b'12'], 0, os.RWF_APPEND)"), 2)
        self.assertEqual(writer("ring(file, [b'y'], 0, 0)"), 1)
        run(writer, "open_at('cards', os.O_APPEND)")
        self.assertEqual(writer("ring(file, [b'3'], 0)"), 1)
        self.assertEqual(other(READS[0]), b"y123")

    def test_no_append_by_io_uring_is_lost_while_its_machine_keeps_learning_the_size(self):  # bug 980
        *machines, _ = self.start_programs("")
        for letter, machine in zip("ab", machines):
            run(machine, "threading.Thread(target=lambda: any(not os.fstat(file) for _ in range(9999))).start()")
            machine.begin(f"sum(ring(file, [b'{letter}'], os.RWF_APPEND) == 1 for _ in range(100))")
        confirmed = [machine.result() for machine in machines]
        self.assertGreater(sum(confirmed), 0)
        self.assertEqual(sorted(machines[0](READS[0])), list(b"a" * confirmed[0] + b"b" * confirmed[1]))

    def test_nor_is_one_taken_for_the_call_that_it_interrupts(self):  # bug 980
        writer, other, _ = self.start_programs(flags="os.O_DIRECT")
        self.assertEqual(other("os.pwrite(file, b'12', 1)"), 2)
        run(writer, INTERRUPTING)
        # From the submitter's own thread, io_uring tries again by itself.
        self.assertIn([other(READS[0]), writer("result")], ([b"012XX", 2], [b"012", -errno.EAGAIN]))
        self.assertIsNone(writer("os.ftruncate(file, 3)"))
        for at, write in (3, "os.pwrite(file, b'x', 3)"), (4, "os.pwritev(file, [b'', b'x'], 4)"):
            self.assertEqual(other(f"os.pwrite(file, b'{at}', {at + 1})"), 1)
            self.assertEqual(writer(write), 1)
        self.assertEqual(other(READS[0]), b"012xx4")

    def test_io_uring_is_refused_nothing_where_no_end_is_in_doubt(self):  # bug 980
        writer, other, local = self.start_programs()
        steps = [f"ring(file, [b'{at}' * 5], 0, {at})" for at in (1, 6, 6, 1, 20, 11, 0)]
        for step in "0", "os.ftruncate(file, 6)", "os.posix_fallocate(file, 0, 99)", "open_at('cards', os.O_TRUNC)":
            for call in step, *steps, READS[0]:
                self.assertEqual(writer(call), local(call))
        # It has room for fewer sizes than this.
        for size in range(100, 400):
            self.assertIsNone(other(f"os.ftruncate(file, {size})"))
            self.assertEqual(writer("os.fstat(file).st_size"), size)
        self.assertEqual([writer(step) for step in steps[:4]], [5] * 4)

    def test_an_asynchronous_write_that_fails_cuts_off_no_other_machines_bytes(self):  # bug 1120
        writer, other, _ = self.start_programs(flags="os.O_DIRECT")
        for count, write in enumerate(["submit(file, [bytes(9)], os.RWF_APPEND, 8)", "by_ring(23, file, 99, 8, 9)"]):
            self.assertEqual(other(f"os.pwrite(file, b'{count + 1}', {count + 1})"), 1)
            self.assertEqual(writer(write), -errno.EFAULT)
        self.assertEqual(other(READS[0]), b"012")

    def test_but_a_truncation_to_the_last_known_size_is_made(self):  # bug 1120
        writer, other, _ = self.start_programs()
        self.assertEqual(other("os.pwrite(file, b'1', 1)"), 1)
        self.assertIsNone(writer("os.ftruncate(file, 1)"))
        self.assertEqual([other(READS[0]), other("os.pwrite(file, b'1', 1)")], [b"0", 1])
        self.lab.wait_for("io_uring's truncation", lambda _: writer("truncate(file, 1)") == 0)
        self.assertEqual(other(READS[0]), b"0")

    def test_a_lock_that_counts_from_the_end_counts_from_the_true_one(self):  # bug 671
        writer, locker, _ = self.start_programs("0123456789")
        run(self.server, "import fcntl, struct; file = os.open('cards', os.O_RDWR)")
        run(locker, "import fcntl")
        holder = "struct.unpack('hhqqi', fcntl.fcntl(file, fcntl.F_GETLK, struct.pack('hhqqi', 1, 0, 0, 0, 0)))[2:4]"
        for size, length, start, expected in (11, 2, 0, (11, 2)), (21, -3, 1, (19, 3)), (5, 0, -1, (4, 0)):
            self.assertIsNone(writer(f"os.ftruncate(file, {size})"))
            self.assertIsNone(locker(f"fcntl.lockf(file, fcntl.LOCK_EX, {length}, {start}, os.SEEK_END)"))
            self.assertEqual(self.server(holder), expected)
            self.assertIsNone(locker("fcntl.lockf(file, fcntl.LOCK_UN)"))

    def mount_as_the_unit_does(self, without=None):
        """Gives a program on a, another user's on b, and the log of b's new mount."""
        writer, *_ = self.start_programs()
        unit = Path(ROOT, "packaging/debian/abreast.abreast-mount.service").read_text()
        granted = set(re.search("^CapabilityBoundingSet=(.*)", unit, re.MULTILINE)[1].split()) - {without}
        only = ",".join(["-all", *granted]).lower().replace("cap_", "+")
        words = [self.lab.state().nodes["b"].command[0], "mount", self.lab.layout.configuration("b")]
        log = Path(self.folder, "mount.log")
        command = self.lab.layout.on("b", ["setpriv", f"--bounding-set={only}", "--no-new-privs", *words])
        mount = self.enterContext(subprocess.Popen(command, stderr=self.enterContext(log.open("w"))))
        self.addCleanup(mount.kill)
        self.lab.wait_for("the mount", lambda _: "is mounted" in log.read_text())
        other = self.program("b", GUEST_USER)
        run(other, f"{WAYS}\nopen_at('cards')")
        return writer, other, log

    def test_the_units_capabilities_are_enough_for_another_users_calls(self):
        writer, other, _ = self.mount_as_the_unit_does()
        self.assertEqual(other(CACHED_READS[0]), b"0")
        self.assertEqual(writer("os.pwrite(file, b'12', 0)"), 2)
        self.assertEqual(other("os.pwritev(file, [b'3'], 0, os.RWF_APPEND)"), 1)
        self.assertEqual(other(CACHED_READS[0]), b"123")

    def test_a_mount_that_may_not_look_at_its_callers_says_so(self):
        _, other, log = self.mount_as_the_unit_does(without="CAP_SYS_PTRACE")
        self.assertEqual(other(READS[0]), b"0")
        self.lab.wait_for("the warning", lambda _: "CAP_SYS_PTRACE" in log.read_text())

    def test_a_limit_on_a_files_size_cuts_many_pieces_short_and_drops_no_later_write(self):  # bug 992
        writer, _, local = self.start_programs()
        for program in writer, local:
            run(program, "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (500, -1))")
            self.assertEqual(program("os.writev(file, [b'0123456789'] * 100), os.fstat(file).st_size"), (500, 500))
            run(program, "resource.setrlimit(resource.RLIMIT_FSIZE, (-1, -1))")
            self.assertEqual(program("os.write(file, b'new'), os.pread(file, 9, 500)"), (3, b"new"))

    def test_a_worker_of_io_uring_is_not_taken_for_its_parent(self):  # bug 994
        writer, *_ = self.start_programs("4111")
        run(writer, RING)
        self.assertEqual(writer(READS[0]), b"XX11")

    @on_cores(4)
    def test_in_an_outage_many_cached_reads_fail_together(self):  # bug 991
        _, reader, _ = self.start_programs()
        run(reader, "from concurrent.futures import ThreadPoolExecutor; sink = os.pipe()[1]")
        self.lab.fault("cut all")
        began = time.monotonic()
        found = reader("set(ThreadPoolExecutor(200).map(answer, ['os.sendfile(sink, file, 0, 1)'] * 200))")
        self.assertEqual(found, {"EIO"})
        self.assertLess(time.monotonic() - began, 15)

    def test_a_read_breaks_no_lease_of_the_readers_own(self):
        _, reader, _ = self.start_programs()
        run(reader, "import fcntl, signal; fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK); signals = []")
        run(reader, "signal.signal(signal.SIGIO, lambda *_: signals.append(1))")
        run(reader, "threading.Timer(0.3, fcntl.fcntl, (file, fcntl.F_SETLEASE, fcntl.F_UNLCK)).start()")
        self.assertEqual(reader(READS[0]), b"0")
        found = reader("signals")
        with self.known_bug(993):
            self.assertEqual(found, [])

    def test_sendfile_fails_once_the_mount_has_ended(self):  # bug 990
        _, reader, _ = self.start_programs()
        self.assertEqual(reader(CACHED_READS[0]), b"0")
        os.kill(self.mount_process("b"), signal.SIGKILL)
        self.lab.wait_for("the mount to end", lambda _: reader("os.fstat(file).st_size") == "ENOTCONN")
        for offset in 0, 1:
            self.assertEqual(reader(f"os.sendfile(os.pipe()[1], file, {offset}, 1)"), "EPERM")

    def test_so_do_those_that_it_was_asked_about_and_its_last_process_ends_with_the_last_file(self):  # bug 990
        _, reader, _ = self.start_programs()
        mount = self.mount_process("b")
        _, denier = processes.family(processes.identify(mount))
        run(reader, "from concurrent.futures import ThreadPoolExecutor; sink = os.pipe()[1]")
        self.lab.fault("cut all")
        reader.begin("set(ThreadPoolExecutor(20).map(answer, ['os.sendfile(sink, file, 0, 1)'] * 20))")
        held = f"/proc/{mount}/task/*/fd/*"
        self.lab.wait_for("the hook", lambda _: any(link_of(each).endswith("/cards") for each in glob.glob(held)))
        os.kill(mount, signal.SIGKILL)
        self.assertLessEqual(reader.result(), {"EPERM", "EIO", "ENOTCONN", "ECONNABORTED"})
        self.lab.run_on("b", ["umount", "--lazy", "--no-canonicalize", str(self.volume)]).check_returncode()
        self.assertEqual(reader("os.sendfile(sink, file, 0, 1)"), "EPERM")
        reader.process.kill()
        self.lab.wait_for("it to end", lambda _: not processes.is_alive(denier))
