"""With the input log, answers leave ahead of their checkpoint, and still outlast a power cut."""

import ctypes
import shutil
import time
from pathlib import Path

from lab.layout import built
from support import obliging, on_cores
from support.disks import hung_disk
from support.obliging import ask
from test_power_cuts import PowerCutTest
from test_security_secrets import CARD_NUMBER

# Only a miscompare, or a batch that can't be logged, then brings a checkpoint.
SELDOM = ["storage.checkpoint_every_ms=60000"]
UNREAD_CODE = ["storage.log_unread_code=true"]
# The runtime has never read this code. `slow()` gives the high half of the time stamp counter.
UNREAD = """exec('''
import ctypes, mmap
code = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
code.write(bytes.fromhex("480fc7f073fac3" "0f3189d0c3"))
start = ctypes.addressof(ctypes.c_char.from_buffer(code))
rdrand, slow = (ctypes.CFUNCTYPE(ctypes.c_uint64)(start + at) for at in (0, 7))
''', globals())"""
SLOW_MOVES_WITHIN_S = 5  # at 1 GHz or more
FRAME = b"ABREASTI"
COUNTER = "exec('import itertools; numbers = itertools.count(1)', globals())"


def keep(client, expression):
    return ask(client, f"globals().update(kept={expression}) or kept")


def say(client, line):
    client.sendall(f"{line}\n".encode())
    return client.recv(4096).decode().strip()


def kernels_seconds():
    """An expression that reads the time of day in the page that Linux keeps for the vDSO."""
    maps = Path("/proc/self/maps").read_text().splitlines()
    starts = {line.split()[-1]: int(line.split("-")[0], 16) for line in maps}
    for at in range(starts["[vvar]"], starts["[vvar]"] + 4096, 8):
        if abs(ctypes.c_uint64.from_address(at).value - time.time()) < 5:
            vdso = "ctypes.CFUNCTYPE(ctypes.c_ulong, ctypes.c_ulong)(('getauxval', ctypes.CDLL(None)))(33)"
            return f"ctypes.c_uint64.from_address({vdso} - {starts['[vdso]'] - at}).value"
    raise AssertionError("This kernel keeps the time elsewhere.")


class InputLogTest(PowerCutTest):
    storage = "log"

    def start_lab(self, **options):
        """With `inject = "all"` nothing would be logged."""
        return super().start_lab(**{"inject": "stack"} | options)

    def start(self, guest=obliging.COMMAND, **options):
        lab = self.start_lab(guest=guest, set=SELDOM + UNREAD_CODE, **options)
        return lab, self.connect(lab, timeout_s=60)

    def answer_by_log(self, lab, request):
        """Repeats a request until no checkpoint follows its answer, and gives that answer."""
        for _ in range(200):
            lab.wait_for("the log", lambda now: lab.report(now["primary"], "status")["uses_input_log"], 30)
            before = lab.status()["checkpoints_total"]
            answer = request()
            if lab.status()["checkpoints_total"] == before:
                return answer
        self.fail("Each answer waited for a checkpoint.")


class UnderLoad(InputLogTest):
    def test_either_disk_is_enough_though_answers_differ_and_neither_shows_a_card(self):
        for role in ("primary", "backup"):
            with self.subTest(role):
                lab = self.start_lab()
                wiped = lab.status()[role]
                disk = Path(lab.layout.disk(wiped))

                def search_and_wipe():
                    self.assertIsNone(CARD_NUMBER.search(disk.read_bytes()))
                    lab.fault(f"wipe {wiped}")

                with self.load_through_an_outage(lab, trickle=0, patience=60, hw_share=0.002):
                    lab.wait_for("logged input", lambda _: disk.read_bytes().count(FRAME) > 500, 60)
                    self.assertNotEqual(self.cut_power(lab, search_and_wipe)["primary"], wiped)
                lab.command("down")


class Replays(InputLogTest):
    cores = 2

    def count_through(self, strike, **options):
        """Gives the last number before the strike, and the first after it."""
        lab, client = self.start(**options)
        ask(client, COUNTER)
        lab.checkpoint()
        told = self.answer_by_log(lab, lambda: ask(client, "next(numbers)"))
        strike(lab)
        return told, ask(self.connect(lab, timeout_s=60), "next(numbers)")

    def test_an_answer_that_no_checkpoint_has_outlasts_a_power_cut(self):
        told, following = self.count_through(self.cut_power)
        self.assertEqual(following, told + 1)

    def test_and_a_crash_of_both_servers(self):
        def crash(lab):
            culprit = self.connect(lab, timeout_s=60)
            culprit.sendall(b"os.abort()")
            self.assertRaises(ConnectionResetError, culprit.recv, 4096)

        told, following = self.count_through(crash)
        self.assertEqual(following, told + 1)

    @on_cores(4)
    def test_and_a_restart_of_a_server_that_crashes_in_the_very_next_batch(self):
        lab, client = self.start()
        ask(client, "exec('import time; file = os.open(\"/tmp/debits\", os.O_CREAT | os.O_WRONLY)', globals())")
        debit = "os.write(file, b'x') and os.fstat(file).st_size"
        told = self.answer_by_log(lab, lambda: ask(client, debit))
        await_batch = "any(os.sched_yield() for _ in iter(lambda was=time.monotonic(): time.monotonic() > was, True))"
        client.sendall(f"key.fileobj.sendall(b'0'), {await_batch}, sum(range(10 ** 6)), os.abort()".encode())
        lab.wait_for("the crash", lambda _: all("was killed" in lab.log(machine) for machine in "ab"))
        self.assertIn("has started anew", lab.output_of("a", "restart", "--yes"))
        self.assertEqual(ask(self.connect(lab, timeout_s=60), "os.stat('/tmp/debits').st_size"), told)

    def test_what_the_server_drew_or_read_from_a_file_comes_back_though_both_have_changed(self):
        lab = self.start_lab(guest=[built("tests/drawing_server")], set=SELDOM)
        client, file = self.connect(lab, timeout_s=60, port=7000), Path(lab.layout.file("rate"))
        told = self.answer_by_log(lab, lambda: say(client, "draw"))
        self.cut_power(lab, lambda: time.sleep(SLOW_MOVES_WITHIN_S))
        self.assertEqual(self.answer_by_log(lab, lambda: say(client, "last")), told)
        file.write_text("old")
        self.assertEqual(say(client, f"read {file}"), "old")
        self.cut_power(lab, lambda: file.write_text("new"))
        self.assertEqual(say(client, "last"), "old")


class SeldomCheckpoints(InputLogTest):
    """The log keeps the promises that checkpoints do, however far apart those are."""

    cores = 2

    def start_counting(self):
        lab, client = self.start()
        ask(client, COUNTER)
        lab.checkpoint()
        self.answer_by_log(lab, count := lambda: ask(client, "next(numbers)"))
        return lab, count

    def test_a_disk_whose_log_has_been_put_back_does_not_serve(self):
        lab, count = self.start_counting()
        [ring] = lab.state_folder("a").glob("store/*.inputs")
        old = shutil.copy(ring, self.folder)
        self.addCleanup(Path(old).unlink)
        self.answer_by_log(lab, count)
        time.sleep(1)  # for a touch of the record, which says how far each disk has come
        for words in ("kill all", "wipe b"):
            lab.fault(words)
        with lab.disk("a") as folder:
            shutil.copy(old, folder / "store")
        lab.fault("restart")
        status = lab.wait_for("a verdict", lambda now: now["serving"] or "an older copy" in lab.log("a"), 20)
        self.assertFalse(status["serving"])

    def test_the_status_says_that_it_serves(self):
        lab, count = self.start_counting()
        for _ in range(15):
            count()
            time.sleep(0.2)
            status = lab.status()
            self.assertTrue(status["serving"], status.get("note"))

    @on_cores(4)
    def test_a_disk_that_hangs_is_struck_within_the_promised_stall(self):
        lab = self.start_lab(set=SELDOM)
        with self.load(lab, hw_share=0, trickle=0, rate=200, connections=10):
            lab.checkpoint()
            lab.wait_for("the log", lambda now: now["protected"] and now["uses_input_log"], 30)
            with hung_disk(lab, lab.status()["backup"]):
                time.sleep(3)

    def test_a_call_whose_pauses_depend_on_this_machines_pages_is_not_replayed(self):
        lab, client = self.start()
        ask(client, "exec('import mmap, time; table = mmap.mmap(-1, 80 << 20, mmap.MAP_PRIVATE)', globals())")
        for _ in range(2):  # the first may be slow enough to cost the twin a checkpoint
            ask(client, "table.__setitem__(slice(None, None, 4096), bytes(80 << 8))")
            lab.checkpoint()
        self.answer_by_log(lab, lambda: ask(client, "1"))
        told = keep(client, "table.madvise(mmap.MADV_DONTNEED) or time.time()")
        self.cut_power(lab, protected=False)
        self.assertEqual(ask(client, "kept"), told)


class UnreadCode(InputLogTest):
    cores = 2

    def serves_after_replays(self, lab):
        def has_a_verdict(status):
            return status["serving"] or all("does not match" in lab.log(machine) for machine in "ab")

        return lab.wait_for("both replays", has_a_verdict, 60)["serving"]

    def test_a_replay_is_tried_until_it_draws_what_both_twins_did(self):
        lab, client = self.start()
        ask(client, UNREAD)
        told = self.answer_by_log(lab, lambda: keep(client, "rdrand() % 8"))
        self.cut_power(lab)
        self.assertEqual(ask(client, "kept"), told)

    def test_the_time_stamp_counter_is_seen_even_there(self):
        lab, client = self.start()
        ask(client, UNREAD)
        told = self.answer_by_log(lab, lambda: keep(client, "slow()"))
        self.cut_power(lab, lambda: time.sleep(SLOW_MOVES_WITHIN_S))
        self.assertEqual(ask(client, "kept"), told)

    def test_a_look_at_the_kernels_page_of_times_waits_for_a_checkpoint(self):
        lab, client = self.start()
        ask(client, UNREAD)
        self.answer_by_log(lab, lambda: ask(client, "1"))
        for _ in range(2):
            told = keep(client, kernels_seconds())
        self.assertAlmostEqual(told, time.time(), delta=60)
        self.cut_power(lab, lambda: time.sleep(1))
        self.assertEqual(ask(client, "kept"), told)

    def test_by_default_such_code_ends_the_use_of_the_log(self):
        lab = self.start_lab(guest=obliging.COMMAND, set=SELDOM)
        client = self.connect(lab, timeout_s=60)
        ask(client, UNREAD)
        for _ in range(5):
            before = lab.status()["storage"]["saved_batch"]
            ask(client, "rdrand() % 1")
            self.assertGreater(lab.status()["storage"]["saved_batch"], before)

    def test_one_that_never_matches_serves_only_on_an_operators_word(self):
        lab, client = self.start()
        ask(client, UNREAD)
        told = self.answer_by_log(lab, lambda: keep(client, "slow()"))
        lab.fault("kill all")
        # In this mode nothing gives the server its draws back.
        for path in (Path(lab.layout.configuration(machine)) for machine in "ab"):
            path.write_text(path.read_text().replace('mode = "log"', 'mode = "checkpoint"'))
        time.sleep(SLOW_MOVES_WITHIN_S)
        lab.fault("restart")
        self.assertFalse(self.serves_after_replays(lab))
        saving = lab.run_on("a", [built("abreast"), "save", lab.layout.file("archive")])
        self.assertIn("only in this machine's input log", saving.stderr)
        self.assertNotEqual(lab.abreast("a", "restore-record").returncode, 0)
        self.assert_succeeds(lab.abreast("a", "restore-record", "--revive", "--yes"))
        lab.wait_protected(60)
        self.assertGreater(ask(self.connect(lab, timeout_s=60), "kept"), told)
