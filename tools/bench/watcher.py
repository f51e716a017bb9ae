"""Watches a lab during a benchmark: its status over time, and what each machine costs."""

import contextlib
import itertools
import math
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from bench.traffic import LargePackets, read_counts
from lab import processes

INTERVAL_S = 0.2


class Watcher:
    """Samples on a thread of its own inside `with`. Read the results after the block."""

    def __init__(self, lab):
        self.samples = []  # (Unix time in ms, the lab's status)
        self._lab = lab
        self._machines = lab.state().machines
        self._counts = []  # at each sample, by machine
        self._large_packets = {machine: LargePackets(lab, machine) for machine in self._machines}
        self._surcharges = {}
        self._ticks = {}  # (machine, pid, start time) -> [first reading, last reading]
        self._guests = set()  # those of its keys that are not a replica
        self.stolen_s = None  # of processor time, which a hypervisor gave to others meanwhile
        self._stop = threading.Event()
        self._sampler = ThreadPoolExecutor(1)

    def __enter__(self):
        self._stolen_before_s = _stolen_since_boot_s()
        self._sample()
        self._watching = self._sampler.submit(self._watch)
        return self

    def __exit__(self, *_):
        self._stop.set()
        with self._sampler:
            self._watching.result()  # Or a pair that was no longer watched would count as protected.
        self._sample()
        self.stolen_s = _stolen_since_boot_s() - self._stolen_before_s
        self._surcharges = {name: each.surcharge() for name, each in self._large_packets.items()}

    def _watch(self):
        while not self._stop.wait(INTERVAL_S):
            self._sample()

    def _sample(self):
        for machine, family in _families(self._lab).items():
            self._guests |= {(machine, *process) for process in family[1:]}
            for process in family:
                if fields := processes.stat_fields(process[0]):
                    ticks = int(fields[11]) + int(fields[12])
                    first = 0 if self.samples else ticks
                    self._ticks.setdefault((machine, *process), [first, ticks])[1] = ticks
        self._counts.append(read_counts(self._lab, self._machines))
        self.samples.append((time.time() * 1000, self._lab.status()))

    def increases(self, counter):
        """(Unix time in ms, growth) for each sample. A new primary counts from nothing."""
        growth, last = [], None
        for unix_ms, status in self.samples:
            if status["primary"] and counter in status:
                if last:
                    same = status["primary"] == last["primary"] and status[counter] >= last[counter]
                    growth.append((unix_ms, status[counter] - (last[counter] if same else 0)))
                last = status
        return growth

    def total(self, counter):
        return sum(growth for _, growth in self.increases(counter))

    def rate_on(self, machine, counter):
        """How fast one of a machine's own counters rose, in a second."""
        counts = [(status["machines"].get(machine) or {}).get(counter) for _, status in self.samples]
        steps = itertools.pairwise(count for count in counts if count is not None)
        return sum(max(after - before, 0) for before, after in steps) / self.seconds()

    def first_seen_ms(self, after_ms, protected):
        """When, after that Unix time, the pair was first seen protected or not. None if never."""
        later = ((unix_ms, status) for unix_ms, status in self.samples if unix_ms > after_ms)
        return next((when for when, status in later if status["protected"] == protected), None)

    def seconds(self):
        return (self.samples[-1][0] - self.samples[0][0]) / 1000

    def link_mb(self, start_ms=0, end_ms=math.inf):
        """Millions of bytes sent over the link, both ways, between the samples around that time."""
        totals = [sum(each.link_bytes_sent for each in counts.values()) for counts in self._counts]
        readings = [(unix_ms, sent) for (unix_ms, _), sent in zip(self.samples, totals)]
        before = [sent for unix_ms, sent in readings if unix_ms <= start_ms] or totals[:1]
        after = [sent for unix_ms, sent in readings if unix_ms >= end_ms] or totals[-1:]
        return (after[0] - before[-1]) / 1e6

    def link_by_direction(self, count):
        """A field of Counts in all: [from whichever machine was the primary, from the others]."""
        totals = [0, 0]
        for (_, status), (before, after) in zip(self.samples, itertools.pairwise(self._counts)):
            for machine in self._machines:
                sent = getattr(after[machine], count) - getattr(before[machine], count)
                totals[machine != status["primary"]] += sent
        return totals

    def packets_per_s(self, machine):
        """The least --machine-pps that would have carried the machine's mean traffic."""
        packets = self._counts[-1][machine].packets - self._counts[0][machine].packets
        return (packets + self._surcharges[machine]) / self.seconds()

    def epoch_changes(self, start_ms=0, end_ms=math.inf):
        before = [each["epoch"] for unix_ms, each in self.samples if unix_ms <= start_ms]
        until = [each["epoch"] for unix_ms, each in self.samples if unix_ms <= end_ms]
        return max(until) - max(before or until[:1])

    def cores(self, machine):
        """The mean number of cores that the machine's replica and guest kept busy."""
        return self._cores(self._ticks, machine)

    def guest_cores(self, machine):
        return self._cores(self._guests, machine)

    def _cores(self, keys, machine):
        ticks = sum(self._ticks[key][1] - self._ticks[key][0] for key in keys if key[0] == machine)
        return ticks / os.sysconf("SC_CLK_TCK") / self.seconds()


def _stolen_since_boot_s():
    with open("/proc/stat") as counts:
        return int(counts.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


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
