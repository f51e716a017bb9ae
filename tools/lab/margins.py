"""How near a lab's timed checks came to their limits. A pass alone doesn't show that."""

import json
from pathlib import Path
from typing import NamedTuple

FILE = "margins.jsonl"


class Margin(NamedTuple):
    share: float  # of the limit that was used
    what: str


def note(folder: str, what: str, used: float, limit: float) -> None:
    if limit > 0:
        with open(Path(folder, FILE), "a") as file:
            print(json.dumps([round(used / limit, 3), f"{what}: {used:.4g} of {limit:.4g}"]), file=file)


def noted_under(folder: Path) -> list[Margin]:
    return [Margin(*json.loads(line)) for file in folder.rglob(FILE) for line in file.read_text().splitlines()]
