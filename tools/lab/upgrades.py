"""Upgrades a lab's machines, by the steps of docs/upgrading.md, to a stand-in for the next release."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lab import processes
from lab.layout import ROOT, built

PACKAGE = ("abreast", "libabreast-guest.so")


@contextmanager
def next_release() -> Iterator[Path]:
    """A folder with its programs."""
    with tempfile.TemporaryDirectory() as folder:
        for name in PACKAGE:
            processes.run([f"{ROOT}/tools/plant", "--to", f"{folder}/{name}", "next_release", built(name)])
        yield Path(folder)


def install(lab: Any, release: Path) -> None:
    """On every machine, by renaming, as dpkg does. That restarts nothing."""
    for name in PACKAGE:
        path = Path(lab.layout.scratch, name)
        os.replace(shutil.copy(release / name, f"{path}.new"), path)


def stop(lab: Any, machine: str, timeout_s: float) -> None:
    """As `systemctl stop` does, once `abreast check` has agreed."""
    lab.wait_for("`abreast check`", lambda _: lab.abreast(machine, "check", "--join").returncode == 0, timeout_s)
    process = lab.state().nodes[machine].process
    lab.fault(f"stop {machine}")
    processes.wait_until_gone([process], timeout_s)


def start(lab: Any, machine: str, timeout_s: float) -> Any:
    """Returns the status once the machine is a warm spare, or is in a pair that has one."""
    lab.fault("restart")

    def has_its_place(status: Any) -> bool:
        own = status["machines"][machine]
        return bool(own and own["spare"] == "warm" and status["protected"] and status["spare"] == "warm")

    return lab.wait_for(f"{machine} to have a place", has_its_place, timeout_s)


def in_turn(status: Any) -> list[str]:
    pair = [status["backup"], status["primary"]]
    return [name for name in status["machines"] if name not in pair] + pair
