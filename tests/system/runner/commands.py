import os
import subprocess
import time
from typing import NamedTuple

from lab.layout import BUILD, ROOT

CORES = len(os.sched_getaffinity(0))
WHEN_IDLE = ("chrt", "--idle", "0")


class Outcome(NamedTuple):
    passed: bool
    seconds: float
    output: str


def run(command):
    start = time.monotonic()
    result = subprocess.run(
        command,
        cwd=ROOT,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    return Outcome(result.returncode == 0, time.monotonic() - start, result.stdout)


def as_root(command):
    """Only what needs root gets it, so that the build stays its owner's."""
    if os.geteuid() == 0:
        return command
    return ["sudo", "env", f"PATH={os.environ['PATH']}", f"ABREAST_BUILD={BUILD}", *command]
