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
"""

import itertools
import os
import socket
import unittest

from lab import LabError
from lab.clients import SPARE_CARD, Download, IsoClient, Load
from lab.driver import Lab
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT, built

__all__ = ["Download", "IsoClient", "Lab", "LabError", "Load", "SystemTest", "folder_of"]

# Enough for every client's default cards, and only 32 MiB to copy.
CARDS = 131_072
assert CARDS > SPARE_CARD + 1


def folder_of(test_id):
    return built(os.path.join("system-tests", test_id))


class SystemTest(unittest.TestCase):
    cores = 6  # how many the runner sets aside for each test of the class
    timeout_s = 240
    usual_s = 10  # roughly, so that the runner can start the long ones first

    def setUp(self):
        self.folder = folder_of(self.id())
        os.makedirs(self.folder, exist_ok=True)
        self._lab_numbers = itertools.count(1)

    def start_lab(self, **options):
        """A lab that lasts until the test's end. Keywords are the options of `./run lab up`."""
        folder = os.path.join(self.folder, f"lab{next(self._lab_numbers)}")
        return self.enterContext(Lab(folder, **{"cards": CARDS} | options))

    def connect(self, lab, timeout_s=5, port=SERVICE_PORT):
        """A client's socket, connected to the service until the test's end."""
        with lab.inside("clients"):
            connection = socket.create_connection((SERVICE_ADDRESS, port), timeout_s)
        return self.enterContext(connection)
