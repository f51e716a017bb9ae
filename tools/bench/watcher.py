"""Watches a lab during a benchmark: its status over time, and what each machine costs."""

import contextlib
import os
import threading
import time

from lab import processes

INTERVAL_S = 0.2


class Watcher:
    """Samples on a thread of its own inside `with`. Read the results after the block."""

    def __init__(self, lab):
        self.samples = []  # (Unix time in ms, the lab's status)
        self._lab = lab
        self._ticks = {}  # (machine, pid, start time) -> [first reading, last reading]
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._watch)

    def __enter__(self):
        self._sample()
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._stop.set()
        self._thread.join()
        self._sample()

    def _watch(self):
        while not self._stop.wait(INTERVAL_S):
            self._sample()

    def _sample(self):
        for machine, family in _families(self._lab).items():
            for process in family:
                if fields := processes.stat_fields(process[0]):
                    ticks = int(fields[11]) + int(fields[12])
                    first = 0 if self.samples else ticks
                    self._ticks.setdefault((machine, *process), [first, ticks])[1] = ticks
        self.samples.append((time.time() * 1000, self._lab.status()))

    def increases(self, counter):
        """(Unix time in ms, growth) for each sample. A new primary counts from nothing."""
        growth, last = [], None
        for unix_ms, status in self.samples:
            if status["primary"]:
                if last:
                    same = status["primary"] == last["primary"] and status[counter] >= last[counter]
                    growth.append((unix_ms, status[counter] - (last[counter] if same else 0)))
                last = status
        return growth

    def protected_after_s(self, unix_ms):
        """How long after that moment the pair was first seen protected, or None."""
        later = (when for when, status in self.samples if when > unix_ms and status["protected"])
        return next((round((when - unix_ms) / 1000, 1) for when in later), None)

    def cores(self, machine):
        """The mean number of cores that the machine's replica and guest kept busy."""
        ticks = sum(last - first for key, (first, last) in self._ticks.items() if key[0] == machine)
        seconds = (self.samples[-1][0] - self.samples[0][0]) / 1000
        return ticks / os.sysconf("SC_CLK_TCK") / seconds


def _families(lab):
    state = lab.state()
    return {machine: processes.family(state.nodes[machine].process) for machine in state.machines}


def memory_mib(lab):
    """By machine, counting shared pages once. It walks page tables, so not while timing."""

    def proportional_kib(pid):
        with contextlib.suppress(OSError), open(f"/proc/{pid}/smaps_rollup") as file:
            return sum(int(line.split()[1]) for line in file if line.startswith("Pss:"))
        return 0

    return {
        machine: sum(proportional_kib(pid) for pid, _ in family) // 1024
        for machine, family in _families(lab).items()
    }
