"""What system tests are written with.

    class Example(SystemTest):
        def test_a_paused_backup_is_dropped(self):
            lab = self.start_lab(inject="all")
            with Load(lab, connections=200, rate=2000, hw_share=0.01):
                before = lab.status()
                lab.fault("pause backup")
                lab.wait_new_epoch(before)

A client's block fails the test on a wrong answer, a reset, or a stall over 2 s. `Lab` is in
tools/lab/driver.py, and the clients are in tools/lab/clients.py. Tests of faults start from
support/faults.py.

A test of a bug that is still open puts the assertion about that bug, and nothing else, in a block:

            with self.known_bug(82):
                self.assertEqual(client.ask("GET"), "7")
"""

import contextlib
import json
import os
import random
import socket
import time
import unittest
from pathlib import Path

from lab import ClientHarmed, LabError, ServiceAtFault, margins
from lab.clients import SPARE_CARD, Download, IsoClient, Load
from lab.driver import Lab
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT, built

__all__ = ["ALONE", "Download", "IsoClient", "Lab", "LabError", "Load", "SystemTest", "folder_of", "on_cores"]

# As a test's `cores`: more than any machine has, so nothing else runs beside it. That is also for a
# test that writes hundreds of MiB to its disks, since all labs' disks and etcds sync the host's one.
ALONE = 1 << 16

# Enough for every client's default cards, and only 32 MiB to copy.
CARDS = 131_072
assert CARDS > SPARE_CARD + 1


def folder_of(test_id):
    return built(os.path.join("system-tests", test_id))


def on_cores(count):
    """For a test that needs other cores than the rest of its class."""

    def mark(test):
        test.cores = count
        return test

    return mark


class SystemTest(unittest.TestCase):
    cores = 6  # each test of the class is pinned to so many, which no other test uses
    least_cores = 1  # on a machine with fewer, a failure says nothing about Abreast
    storage = "none"  # as the lab's option; None for what `abreast init` writes, as under `--stored`
    timeout_s = 240

    def __init__(self, name="runTest"):
        super().__init__(name)
        self.cores = getattr(getattr(self, name, None), "cores", self.cores)

    def setUp(self):
        self.folder = folder_of(self.id())
        os.makedirs(self.folder, exist_ok=True)
        self._labs = []
        random.seed(f"{os.environ['ABREAST_SEED']} {self.id()}")

    def _note_margin(self, less, more):
        # Times and rates are floats. Counts, which are often just one apart, are not.
        if {type(less), type(more)} in ({float}, {float, int}):
            is_moment = any(abs(more - clock()) < self.timeout_s for clock in (time.time, time.monotonic))
            if not is_moment:
                margins.note(self.folder, "an assertion", less, more)

    def assertLess(self, a, b, msg=None):
        self._note_margin(a, b)
        super().assertLess(a, b, msg)

    def assertLessEqual(self, a, b, msg=None):
        self._note_margin(a, b)
        super().assertLessEqual(a, b, msg)

    def assertGreater(self, a, b, msg=None):
        self._note_margin(b, a)
        super().assertGreater(a, b, msg)

    def assertGreaterEqual(self, a, b, msg=None):
        self._note_margin(b, a)
        super().assertGreaterEqual(a, b, msg)

    @contextlib.contextmanager
    def known_bug(self, number):
        """Expects the block's assertion to fail, for that bug of docs/known-issues.md.

        A wait for a status that never comes, and a checking load's stall, are assertions too. A
        checking client's wrong answer or reset is never excused.
        The test goes on after the block, and whatever fails outside it fails the test.
        """
        try:
            yield
        except ClientHarmed:
            raise
        except (AssertionError, ServiceAtFault) as failure:
            print(f"Known bug {number} showed: {failure}", flush=True)
        else:
            print(f"Known bug {number} did not show.", flush=True)

    def start_lab(self, **options):
        """A lab that lasts until the test's end. Keywords are the options of `./run lab up`."""
        folder = os.path.join(self.folder, f"lab{len(self._labs) + 1}")
        self._labs.append(Lab(folder, **{"cards": CARDS, "storage": self.storage} | options))
        return self.enterContext(self._labs[-1])

    def keep_statuses(self):
        """Writes the status of each lab that is up into its folder. The runner does so at a failure."""
        for lab in self._labs:
            with contextlib.suppress(LabError):
                Path(lab.layout.file("last-status.json")).write_text(json.dumps(lab.status(), indent=1))

    def connect(self, lab, timeout_s=5, port=SERVICE_PORT):
        """A client's socket, connected to the service until the test's end."""
        with lab.inside("clients"):
            connection = socket.create_connection((SERVICE_ADDRESS, port), timeout_s)
        return self.enterContext(connection)
