"""A server that writes more than the pair can copy is slowed, and keeps its backup and its disks."""

import contextlib

from lab.network import set_link_rate
from support import ALONE
from support.servers import Repeating
from support.volumes import VolumeTest, run
from test_keepers import released_alone

OUTRUN = "the guest changes its memory faster than the link carries it"
# In periodic mode the backup computes nothing for itself, so the link must carry every page. Nor can it show that
# a long request is no hang.
THIN_LINK = {"mode": "periodic", "link_mbit": 400, "set": ["timing.guest_timeout_ms=900"]}
CHURN = """
import mmap, random, threading, time
table, source = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE), memoryview(random.randbytes(2 << 20))
def churn():  # 250 MiB a second
    for turn in range(1 << 20):
        table[turn % 64 << 20 : turn % 64 + 1 << 20] = source[turn : turn + (1 << 20)]
        time.sleep(0.004)
threading.Thread(target=churn).start()
"""


def copies(status):
    return status["epoch"], status["backup"], status["machines"][status["primary"]]["released_alone_bytes_total"]


class Churn(VolumeTest):
    cores = ALONE
    storage = None

    def churn(self):
        """Gives the status from before the server began."""
        before = self.start(**THIN_LINK).wait_protected()
        run(self.server, CHURN)
        self.lab.wait_for("the reason", lambda now: now["protected"] and OUTRUN in now["note"])
        return before

    def ask(self, number):
        if (answer := self.server(str(number))) != number:  # No assertion, which a known bug would excuse.
            raise RuntimeError(f"The answer to {number} was {answer}.")

    @contextlib.contextmanager
    def answers_in_time(self, more):
        """A client asks all through the block, and then for so many more answers."""
        with Repeating(self.ask) as client:
            yield
            goal = client.progress() + more
            self.lab.wait_for("answers", lambda _: client.progress() >= goal, 60)

    def test_more_than_the_link_carries_slows_the_server_and_the_status_says_so(self):
        before = self.churn()
        with self.answers_in_time(8):
            pass
        self.assertEqual(copies(self.lab.status()), copies(before))
        # A request that dies with the primary waits for its client's timer, which slow answers have lengthened.
        with self.known_bug(84), self.answers_in_time(2):
            self.lab.fault("kill primary")
        self.assertEqual(self.lab.wait_new_epoch(before)["primary"], before["backup"])
        with self.known_bug(226), self.answers_in_time(2):
            self.lab.restart(60)
        self.assertEqual(self.lab.status()["backup"], before["primary"])
        self.lab.wait_protected(60)
        self.ask(0)

    def test_a_link_that_fails_under_it_still_keeps_the_bound(self):
        before = self.churn()
        with self.answers_in_time(20):
            set_link_rate(self.lab.layout, before["primary"], 2)
            self.lab.wait_new_epoch(before)


class ChurnWithoutStorage(Churn):
    storage = "none"


class OneLargeWrite(VolumeTest):
    cores = ALONE
    storage = None

    def write(self, statements, **options):
        """Gives the status before and after the server has run them."""
        lab = self.start(**options)
        server = self.client(timeout_s=120)
        before = lab.wait_protected()
        run(server, statements)
        lab.wait_protected(60)  # A disk that was left out must catch up.
        lab.checkpoint()
        return before, lab.wait_protected(60), server

    def test_a_request_that_writes_200_mib_keeps_the_backup(self):
        before, after, server = self.write("kept = os.urandom(1 << 20) * 200", **THIN_LINK)
        self.assertEqual(copies(after), copies(before))
        digest = server("hash(kept[1:])")
        self.lab.kill("primary")
        self.assertEqual(server("hash(kept[1:])"), digest)

    def test_a_long_request_costs_no_copy_in_periodic_mode(self):
        before, after, _ = self.write("kept = bytearray(512 << 20)", mode="periodic")
        self.assertEqual(copies(after), copies(before))

    def test_one_that_only_computes_may_pass_for_a_hang_but_loses_nothing(self):
        before, after, server = self.write("kept = sum(range(10**8))", mode="periodic")
        with self.known_bug(225):
            self.assertEqual(copies(after), copies(before))
        self.assertEqual(released_alone(after), 0)
        self.lab.kill("primary")
        self.lab.fault(f"wipe {after['primary']}")
        self.assertEqual(server("kept"), (10**8 - 1) * 10**8 // 2)

    def test_a_file_of_1_gib_keeps_the_backup_and_reaches_its_disk(self):
        statements = "part = os.urandom(1 << 20)\nwith open('large', 'wb') as f:\n  for _ in range(1024): f.write(part)"
        before, after, server = self.write(statements, set=["guest.files_mib=1536"])
        self.assertEqual(copies(after), copies(before))
        self.lab.kill("primary")
        self.assertEqual(server("os.path.getsize('large')"), 1 << 30)
        self.lab.fault("kill all")
        self.lab.fault(f"wipe {after['primary']}")
        self.lab.fault("restart")
        self.assertEqual(server("os.path.getsize('large')"), 1 << 30)
