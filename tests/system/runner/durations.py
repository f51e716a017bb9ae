"""How long each check took when it last ran on this machine, so that the long ones can start first."""

import functools
import json
import os
import tempfile

from runner.commands import CACHE

FILE = CACHE / "durations.json"


def _read() -> dict[str, float]:
    return dict(json.loads(FILE.read_text())) if FILE.exists() else {}


_as_at_the_start = functools.cache(_read)


def expected_s(name: str, otherwise_s: float = 10) -> float:
    return _as_at_the_start().get(name, otherwise_s)


def keep(measured: dict[str, float]) -> None:
    CACHE.mkdir(parents=True, exist_ok=True)
    with tempfile.NamedTemporaryFile("w", dir=CACHE, delete=False) as file:
        json.dump(_read() | measured, file, indent=0, sort_keys=True)
    os.replace(file.name, FILE)
