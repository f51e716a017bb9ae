"""Where the time goes: what answers wait for, and what each of the machines' threads does."""

import collections
import contextlib
import os
import statistics
import time
from pathlib import Path
from typing import Any

from lab import processes

LOOK_EVERY_S = 0.02
LEAST_PERCENT = 3  # of a core, for a kind of thread to be shown
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class Thread:
    """One of Linux's. It counts from when it is made."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._first = self._latest = self._seconds()
        self._looks = self._looks_on_disk = 0

    def _stat(self) -> list[str]:
        return (self._folder / "stat").read_text().rpartition(")")[2].split()

    def _seconds(self) -> list[float]:
        user, kernel = self._stat()[11:13]
        queued_ns = (self._folder / "schedstat").read_text().split()[1]
        return [int(user) / TICKS_PER_S, int(kernel) / TICKS_PER_S, int(queued_ns) / 1e9]

    def look(self) -> None:
        self._looks += 1
        with contextlib.suppress(OSError):  # It has ended.
            self._looks_on_disk += self._stat()[0] == "D"

    def shares(self, seconds: float) -> list[float]:
        """Of that time: in its program, in the kernel, waiting for a core, and in a wait like a disk's."""
        with contextlib.suppress(OSError):
            self._latest = self._seconds()
        spent = [(after - before) / seconds for before, after in zip(self._first, self._latest)]
        return [*spent, self._looks_on_disk / max(self._looks, 1)]


def thread_folders(lab: Any) -> dict[str, list[Path]]:
    """By machine and kind, such as a.loop, a.guest and b.store."""
    kinds, state = collections.defaultdict(list), lab.state()
    for machine in state.machines:
        for place, (pid, _) in enumerate(processes.family(state.nodes[machine].process)):
            for folder in Path(f"/proc/{pid}/task").iterdir():
                name = (folder / "comm").read_text().strip().removeprefix("abreast-")
                kind = "guest" if place > 0 else "loop" if folder.name == str(pid) else name
                kinds[f"{machine}.{kind}"].append(folder)
    return kinds


def where_time_goes(run: Any) -> dict[str, Any]:
    with run.load():
        kinds = {kind: [*map(Thread, folders)] for kind, folders in thread_folders(run.lab).items()}
        began = time.monotonic()
        while time.time() * 1000 < run.at(run.seconds):
            for threads in kinds.values():
                for thread in threads:
                    thread.look()
            time.sleep(LOOK_EVERY_S)
        seconds = time.monotonic() - began
        percents = {
            kind: [round(100 * sum(each)) for each in zip(*(thread.shares(seconds) for thread in threads))]
            for kind, threads in kinds.items()
        }
    shown = (f"{kind}={'/'.join(map(str, each))}" for kind, each in percents.items() if sum(each) >= LEAST_PERCENT)
    run.details.append(f"threads, % user/kernel/queued/disk: {' '.join(shown)}")
    waits = [status["waits_ms"] for _, status in run.watcher.samples if "waits_ms" in status]
    return {
        f"{stage}_ms": [statistics.median(each[stage][share] for each in waits) for share in ("p50", "p99")]
        for stage in (waits[0] if waits else ())
    }
