import functools
import os
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from lab.layout import BUILD, ROOT

CORES = len(os.sched_getaffinity(0))
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "abreast")  # All clones share it.
# Half of a build's share of a core, since further tests wait for the builds.
BEHIND_BUILDS = ("nice", "-n", "3")
SEED_TOOL = f"{ROOT}/tools/seed"
# What the tests need of this process's environment.
PASSED_ON = ("PATH", "ABREAST_SEED", "UBSAN_OPTIONS")


class Outcome(NamedTuple):
    passed: bool
    seconds: float
    output: str


def run(command: Sequence[str]) -> Outcome:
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


def output_of(command: Sequence[str]) -> str:
    """For a command that must succeed."""
    return subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=True).stdout


def is_source(path: str) -> bool:
    return path.startswith(f"{ROOT}/") and not path.startswith(f"{BUILD}/")


@functools.cache
def seed() -> int:
    """That of all draws. From now on every test gets the same, even if the sources change."""
    os.environ["ABREAST_SEED"] = output_of([SEED_TOOL]).strip()
    return int(os.environ["ABREAST_SEED"])


def as_root(command: list[str]) -> list[str]:
    """Only what needs root gets it, so that the build stays its owner's."""
    if os.geteuid() == 0:
        return command
    settings = [f"{name}={os.environ[name]}" for name in PASSED_ON if name in os.environ]
    return ["sudo", "env", *settings, f"ABREAST_BUILD={BUILD}", *command]
