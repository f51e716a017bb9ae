"""The fault `crowd`: each of a machine's threads stands still now and then, as on a crowded host.

A thread stands for a core. Only ptrace can stop one thread and leave the others running. A thread is
traced just for its spell, and the kernel lets it go if the daemon is killed.
"""

import contextlib
import ctypes
import os
import random
import time

from lab import processes
from lab.layout import Layout
from lab.state import State

SHARE = 1 / 5
SHORTEST_SPELL_S, LONGEST_SPELL_S = 0.001, 0.020
MEAN_GAP_S = (SHORTEST_SPELL_S + LONGEST_SPELL_S) / 2 * (1 - SHARE) / SHARE
CENSUS_INTERVAL_S = 0.1
# `abreast` itself traces a guest while that is loaded, and a thread can have only one tracer.
YOUNGEST_S = 0.3
PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WAIT_FOR_THREADS = 17, 0x4206, 0x4207, 0x40000000

_libc = ctypes.CDLL(None)


def _ptrace(request: int, thread: int, signal_number: int = 0) -> bool:
    return bool(_libc.ptrace(request, thread, None, ctypes.c_long(signal_number)) == 0)


def _let_go(thread: int) -> bool:
    """False if the thread has yet to stop, without which it can't be let go."""
    try:
        found, status = os.waitpid(thread, os.WNOHANG | WAIT_FOR_THREADS)
    except ChildProcessError:
        return True
    if found and os.WIFSTOPPED(status):
        is_for_a_signal = status >> 16 == 0
        return _ptrace(PTRACE_DETACH, thread, os.WSTOPSIG(status) if is_for_a_signal else 0)
    return bool(found)


def _threads(layout: Layout, machine: str) -> set[int]:
    latest_start = (time.clock_gettime(time.CLOCK_BOOTTIME) - YOUNGEST_S) * os.sysconf("SC_CLK_TCK")
    found: set[int] = set()
    for pid, started in processes.family(State.read(layout).nodes[machine].process):
        with contextlib.suppress(OSError):
            found.update(map(int, os.listdir(f"/proc/{pid}/task") if started < latest_start else []))
    return found


def run(layout: Layout, machine: str) -> None:
    """Goes on until it is killed."""
    processes.go_first()
    due: dict[int, float] = {}  # when each thread next stops, or goes on
    stopped: set[int] = set()
    next_census = 0.0
    while True:
        now = time.monotonic()
        if now >= next_census:
            threads, next_census = _threads(layout, machine) | stopped, now + CENSUS_INTERVAL_S
            due = {each: due.get(each) or now + random.expovariate(1 / MEAN_GAP_S) for each in threads}
        for thread in [each for each, when in due.items() if when <= now]:
            if thread not in stopped and _ptrace(PTRACE_SEIZE, thread):
                _ptrace(PTRACE_INTERRUPT, thread)
                stopped.add(thread)
                due[thread] = now + random.uniform(SHORTEST_SPELL_S, LONGEST_SPELL_S)
            elif thread not in stopped or _let_go(thread):
                stopped.discard(thread)
                due[thread] = now + random.expovariate(1 / MEAN_GAP_S)
            else:
                due[thread] = now + SHORTEST_SPELL_S
        time.sleep(max(0, min([next_census, *due.values()]) - time.monotonic()))
