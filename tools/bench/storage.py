"""Scenarios that measure storage."""

import time
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from bench.labs import ledger_path

RETURNS_WITHIN_S = 120
REWINDS = 3


def steady(run: Any) -> dict[str, float]:
    """The main job, and what it makes the primary's disk do."""
    with run.load():
        pass
    first, *_, last = (status["storage"] for _, status in run.watcher.samples if status["serving"])
    requests = run.result["rate"] * run.watcher.seconds()
    return {
        "disk_bytes": (last["written_bytes_total"] - first["written_bytes_total"]) / requests,
        "compactions": last["compactions_total"] - first["compactions_total"],
        "stored_mib": last["stored_bytes"] >> 20,
    }


def power_cut(run: Any) -> dict[str, float]:
    lab = run.start_lab()
    with run.load(duration=0):
        time.sleep(run.seconds / 3)
        before = lab.status()
        lab.fault("kill all")
        lab.fault("restart")
        returned_at = time.monotonic()
        lab.wait_new_epoch(before, RETURNS_WITHIN_S)
        serving_s = time.monotonic() - returned_at
        lab.wait_protected(RETURNS_WITHIN_S)
        protected_s = time.monotonic() - returned_at
        time.sleep(run.seconds / 3)
    return {"serving_s": serving_s, "protected_s": protected_s}


def rewind(run: Any) -> dict[str, Any]:
    """Each load after a rewind checks the cards against the ledger as it was at that point."""
    ledgers = {}
    for _ in range(REWINDS):
        with run.load():
            pass
        ledgers[_next_point(run.lab)] = Path(ledger_path(run.lab)).read_bytes()
    lab = run.lab
    before = lab.status()
    lab.fault("kill all")
    lab.fault("restart")
    began = time.monotonic()
    lab.wait_new_epoch(before, RETURNS_WITHIN_S)
    power_cut_s, rewinds_s = time.monotonic() - began, []
    for point, ledger in ledgers.items():
        lab.wait_protected(RETURNS_WITHIN_S)
        began = time.monotonic()
        lab.output_of("a", "rewind", "--to", point, "--yes")
        rewinds_s.append(time.monotonic() - began)
        Path(ledger_path(lab)).write_bytes(ledger)
        with run.load(duration=run.seconds / 3):
            pass
    return {"power_cut_s": power_cut_s, "rewinds_s": rewinds_s, "over_power_cut": max(rewinds_s) / power_cut_s}


def _next_point(lab: Any) -> str:
    """The first of machine a's whose state is later than now."""
    now = datetime.now(timezone.utc)

    def later() -> list[str]:
        names = (each["point"] for each in lab.report("a", "points")["points"])
        return [name for name in names if datetime.fromisoformat(name) > now]

    lab.wait_for("a point", lambda _: later(), RETURNS_WITHIN_S)
    return later()[0]
