"""What was measured of each check when it last ran on this machine, in any clone."""

import functools
import json
import os
import tempfile
from typing import Any

from runner.commands import CACHE


class Measurements:
    def __init__(self, name: str) -> None:
        self._file = CACHE / f"{name}.json"
        self.new: dict[str, Any] = {}

    def _read(self) -> dict[str, Any]:
        return dict(json.loads(self._file.read_text())) if self._file.exists() else {}

    @functools.cached_property
    def earlier(self) -> dict[str, Any]:
        return self._read()

    def keep(self) -> None:
        if self.new:
            CACHE.mkdir(parents=True, exist_ok=True)
            with tempfile.NamedTemporaryFile("w", dir=CACHE, delete=False) as file:
                json.dump(self._read() | self.new, file, indent=0, sort_keys=True)
            os.replace(file.name, self._file)


DURATIONS = Measurements("durations")  # in seconds
MARGINS = Measurements("margins")  # each system test's tightest


def expected_s(name: str, otherwise_s: float = 10) -> float:
    """So that the long ones can start first."""
    return float(DURATIONS.earlier.get(name, otherwise_s))
