"""What the tests of Debian's own servers share: one ordeal, and clients that run through it.

    class Example(ServerTest):
        def test_a_counter_has_no_gap(self):
            lab = self.start_server(["some-server", "--port", "7000"])
            connection = self.connect(lab, port=7000)
            with Repeating(lambda number: count_and_check(connection, number)) as client:
                self.ordeal(lab, client.progress)

A client that is a program of its own gives the ordeal some other function for its progress, such
as the size of its output.
"""

import threading
import time

from lab.single_faults import wait_steady
from support import SystemTest

MAX_STALL_S = 2  # P3
CHECKPOINTS_IN_EACH_SPELL = 10
PROGRESS_TIMEOUT_S = 10


class Repeating:
    """Calls `step(0)`, `step(1)` and so on in a thread of its own, for as long as the block lasts.

    What a step raises comes out of `progress` or the block's end. So does a step that stalls.
    """

    def __init__(self, step, pause_s=0.001):
        self.steps = 0
        self.longest_stall_s = 0
        self._error = None
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._repeat, args=(step, pause_s), daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, error, *_):
        self._stop.set()
        self._thread.join(PROGRESS_TIMEOUT_S)
        if not error:
            self.progress()
            assert not self._thread.is_alive(), f"Step {self.steps} never ended."

    def progress(self):
        if self._error:
            raise self._error
        return self.steps

    def _repeat(self, step, pause_s):
        try:
            while not self._stop.wait(pause_s):
                began = time.monotonic()
                step(self.steps)
                took_s = time.monotonic() - began
                assert took_s <= MAX_STALL_S, f"Step {self.steps} took {took_s:.2f} s."
                self.longest_stall_s = max(self.longest_stall_s, took_s)
                self.steps += 1
        except Exception as error:
            self._error = error


class ServerTest(SystemTest):
    cores = 4

    def start_server(self, command, **options):
        """A protected lab with this guest. Keywords are the options of `./run lab up`."""
        return self.start_lab(guest=command, **{"inject": "all"} | options)

    def ordeal(self, lab, *progress):
        """Forced checkpoints, a kill of the primary, a rejoin, more checkpoints and a second kill.

        Each of `progress` gives a number that a client raises as it is served. All must rise after
        each of those steps, so the clients must still be running when this returns.
        """
        self.assert_progress("the start", *progress)
        for kill in ("first", "second"):
            wait_steady(lab)
            before = lab.status()
            for _ in range(CHECKPOINTS_IN_EACH_SPELL):
                lab.checkpoint()
            self.assert_progress(f"the checkpoints before the {kill} kill", *progress)
            now = lab.status()
            self.assertEqual((now["protected"], now["epoch"]), (True, before["epoch"]), now)
            backup = now["machines"][now["backup"]]
            self.assertEqual(backup["images_verified_total"] > 0, "verify" in lab.options)
            self.assertEqual(backup["images_differed_total"], 0)
            self.assertEqual(lab.kill("primary")["primary"], before["backup"])
            self.assert_progress(f"the {kill} kill", *progress)
            if kill == "first":
                lab.restart()
                self.assert_progress("the rejoin", *progress)

    def assert_progress(self, after, *progress):
        """Waits for each number to rise twice, since the first rise may be an old answer's."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        for _ in range(2):
            before = [count() for count in progress]
            while stuck := [i for i, count in enumerate(progress) if count() <= before[i]]:
                self.assertLess(time.monotonic(), deadline, f"Clients {stuck} stuck after {after}.")
                time.sleep(0.02)
