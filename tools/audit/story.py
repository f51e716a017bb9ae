"""story.py FOLDER: tells what the machines logged during the worst faults of a trial's record."""

import argparse
import csv
import re
import signal
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

STAMPED = re.compile(r"^(\d{4}-\S+) \S+ (.*)", re.MULTILINE)
NOTED = re.compile(r"^(\d+\.\d+) (.*)", re.MULTILINE)
ASIDE = "* "  # begins a line of faults.log that is no new fault
SHOWN_FROM_MS = 300


class Event(NamedTuple):
    at: float
    who: str
    text: str


def logged(folder: Path) -> list[Event]:
    return [
        Event(datetime.fromisoformat(at).timestamp(), path.stem, text)
        for path in folder.glob("?.log")
        for at, text in STAMPED.findall(path.read_text(errors="replace"))
    ]


def stalls(folder: Path) -> list[tuple[float, float]]:
    """When each began, and its milliseconds. Those who came later in one are left out."""
    with open(folder / "timeline.csv") as file:
        rows = [(int(row["unix_ms"]) / 1000, float(row["max_ms"] or 0)) for row in csv.DictReader(file)]
    return [
        (at, wait)
        for index, (at, wait) in enumerate(rows)
        if wait >= SHOWN_FROM_MS and wait == max(near for _, near in rows[max(0, index - 5) : index + 6])
    ]


def main() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--over-ms", type=float, default=2000, help="tell of faults with a longer stall")
    parser.add_argument("--over-s", type=float, default=15, help="or with a longer wait for protection")
    parser.add_argument("--width", type=int, default=200, help="of a line")
    arguments = parser.parse_args()
    noted = [Event(float(at), "-", text) for at, text in NOTED.findall((arguments.folder / "faults.log").read_text())]
    faults = [each for each in noted if not each.text.startswith(ASIDE)]
    waits = stalls(arguments.folder)
    events = sorted([*noted, *logged(arguments.folder), *(Event(at, "-", f"STALL {ms:.0f}") for at, ms in waits)])
    stories = []
    for fault, end in zip(faults, [*(each.at for each in faults[1:]), float("inf")]):
        longest_ms = max((ms for at, ms in waits if fault.at - 0.1 <= at < end - 0.1), default=0)
        asides = [each.at for each in noted if fault.at <= each.at < end]
        unprotected_s = asides[-1] - asides[-2] if len(asides) > 1 else 0
        print(f"{fault.text}: {longest_ms:.0f} ms, then {unprotected_s:.1f} s")
        if longest_ms > arguments.over_ms or unprotected_s > arguments.over_s:
            stories.append((longest_ms, fault, end))
    for _, fault, end in sorted(stories, reverse=True):
        print(f"== {fault.text}")
        told = None
        for at, who, text in events:
            if fault.at - 0.1 <= at < end and told != (who, text):
                print(f"{at - fault.at:.2f} {who} {text}"[: arguments.width])
                told = who, text


main()
