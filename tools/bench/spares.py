"""Scenarios with a warm spare."""

import itertools
import time
from typing import Any

from bench.faults import IN_FLIGHT_MS, REJOIN_LIMIT_S

WARMING_LIMIT_S = 120
SECOND_KILL_AFTER_S = 2
ALONE_S = 3


def two_losses(run):
    """The spare warms under load. Two primaries die, and then a machine that is cold joins."""
    with run.load(duration=0, histograms=True):
        lab = run.lab
        lab.wait_warm(WARMING_LIMIT_S)
        warm_ms = time.time() * 1000
        time.sleep(run.seconds / 3)
        killed_ms = time.time() * 1000
        lab.kill("primary")
        lab.wait_protected(REJOIN_LIMIT_S)
        protected_ms = time.time() * 1000
        time.sleep(max(0, killed_ms / 1000 + SECOND_KILL_AFTER_S - time.time()))
        killed_again_ms = time.time() * 1000
        lab.kill("primary")
        time.sleep(ALONE_S)
        restarted_ms = time.time() * 1000
        lab.restart(REJOIN_LIMIT_S)
        cold_s = time.time() - restarted_ms / 1000
    timeline = run.timeline
    return {
        "warm_after_s": (warm_ms - run.at(0)) / 1000 + run.settings.load["warm_up"],
        "protected_after_s": (protected_ms - killed_ms) / 1000,
        "cold_s": cold_s,
        "warming_p99": timeline.within(run.at(0), warm_ms).percentile_ms(0.99),
        "warm_p99": timeline.within(warm_ms, killed_ms - IN_FLIGHT_MS).percentile_ms(0.99),
        "second_kill_s": (killed_again_ms - killed_ms) / 1000,
    }


def _alone_bytes(before: dict[str, Any], after: dict[str, Any]) -> int:
    count = "released_alone_bytes_total"
    return sum(each[count] - before["machines"][name][count] for name, each in after["machines"].items() if each)


def kills(run: Any) -> dict[str, Any]:
    """The primary and the backup are killed in turn, each once the spare is warm."""
    lab = run.start_lab()
    lab.wait_warm(WARMING_LIMIT_S)
    spans_ms, alone_bytes = [], 0
    with run.load(duration=0):
        for role in itertools.islice(itertools.cycle(("primary", "backup")), run.settings.faults):
            lab.fault("restart")
            lab.wait_warm(WARMING_LIMIT_S)
            time.sleep(1)
            before, killed_ms = lab.status(), time.time() * 1000
            lab.kill(role)
            time.sleep(ALONE_S)
            alone_bytes += _alone_bytes(before, lab.status())
            spans_ms.append((killed_ms - IN_FLIGHT_MS, time.time() * 1000))
    lab.fault("restart")  # The next benchmark may have this lab.
    stalls = [round(run.timeline.between(*span).longest_stall_ms()) for span in spans_ms]
    return {"stalls": stalls, "worst_stall": max(stalls), "alone_bytes": alone_bytes}


def steady_with_spare(run):
    """The main job, from when the spare is warm."""
    run.start_lab().wait_warm(WARMING_LIMIT_S)
    with run.load():
        pass
    statuses = [status for _, status in run.watcher.samples]
    first, last = (
        sum(each["fed_bytes_total"] for each in status["machines"].values() if each)
        for status in (statuses[0], statuses[-1])
    )
    requests = run.result["rate"] * run.watcher.seconds()
    return {
        "feed_bytes": (last - first) / requests,
        "warm_share": sum(status["spare"] == "warm" for status in statuses) / len(statuses),
    }
