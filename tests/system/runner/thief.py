"""Imitates a crowded host: a real-time process takes a share of each core, in bursts."""

import contextlib
import os
import random
import select
import subprocess
import sys
import time
from collections.abc import Iterator

MEAN_BURST_S, LONGEST_BURST_S = 0.015, 0.080


@contextlib.contextmanager
def stealing(share: float, as_root: list[str]) -> Iterator[None]:
    """From the calling job's cores, and from no others. `as_root` is what goes before a command for that."""
    with contextlib.ExitStack() as thieves:
        for core in os.sched_getaffinity(0):
            first = f"taskset --cpu-list {core} chrt --fifo 99".split()
            command = [*as_root, *first, sys.executable, "-I", "-S", __file__, str(share)]
            thief = thieves.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            if not (thief.stdout and thief.stdout.readline()):
                raise RuntimeError("A real-time process can't be started here.")
        yield


def _steal(share: float) -> None:
    """Until its input is closed, as it is when the runner ends in any way."""
    print(flush=True)
    while not select.select([sys.stdin], [], [], random.expovariate(share / (1 - share) / MEAN_BURST_S))[0]:
        until = time.monotonic() + min(random.expovariate(1 / MEAN_BURST_S), LONGEST_BURST_S)
        while time.monotonic() < until:
            pass


if __name__ == "__main__":
    _steal(float(sys.argv[1]))
