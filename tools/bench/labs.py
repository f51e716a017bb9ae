"""Keeps a lab up from one benchmark to the next, for as long as they want the same one."""

import contextlib
import itertools
import os
import time

from lab import LabError
from lab.driver import Lab
from lab.layout import PAIRED_MODES
from lab.network import tune

# Otherwise each close by FIN would keep one of the clients' ports for a minute.
FEW_IN_TIME_WAIT = {"ipv4/tcp_max_tw_buckets": 1000}


class Labs(contextlib.ExitStack):
    """At most one lab is up. `close` takes it down, and the next `get` starts another."""

    def __init__(self, folder):
        super().__init__()
        self._folder = folder
        self._numbers = itertools.count(1)
        self._lab = None

    def get(self, options, join_s):
        """A lab that serves, and that has had up to `join_s` to become protected."""
        options = options | {"unprotected": True}
        if not self._lab or self._lab.options != options:
            self.close()
            folder = f"{self._folder}/lab-{next(self._numbers)}"
            print(f"Starting a lab in {folder}")
            self._lab = self.enter_context(Lab(folder, **options))
            self.callback(self._forget)
            tune(self._lab.layout, "clients", FEW_IN_TIME_WAIT)
        if options.get("mode", "lockstep") in PAIRED_MODES:
            start = time.monotonic()
            with contextlib.suppress(LabError):
                self._lab.wait_protected(join_s)
            print(f"Waited {time.monotonic() - start:.1f} s for protection.")
        self._lab.faults.clear()
        return self._lab

    def _forget(self):
        with contextlib.suppress(FileNotFoundError):
            os.remove(ledger_path(self._lab))
        self._lab = None


def ledger_path(lab):
    """Where each load leaves the state of the lab's cards for the next."""
    return lab.layout.file("ledger.txt")
