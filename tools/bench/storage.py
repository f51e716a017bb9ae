"""Scenarios that measure storage."""

import time
from typing import Any

RETURNS_WITHIN_S = 120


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
