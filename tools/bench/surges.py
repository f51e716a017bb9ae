"""Scenarios in which the pair has less capacity than it could use."""

from typing import Any

from bench.scenarios import P99_LIMIT_MS, climb
from bench.timeline import ROW_MS

OFFER_S = 10
SURGES = {"mild": 1.2, "double": 2.0}


def orderly(run: Any) -> dict[str, Any]:
    """Compares each surge with a single queue that is served at the pair's limit."""
    steps = climb(run, lambda _, span: span.percentile_ms(0.5) > P99_LIMIT_MS)
    limit = max(span.served_rate() for _, span in steps)
    figures: dict[str, Any] = {"limit": limit}
    for name, factor in SURGES.items():
        with run.load(rate=round(factor * limit), rate_step=0, warm_up=0, duration=OFFER_S):
            pass
        queue_ms = (factor - 1) * OFFER_S * 1000
        drained_ms = ROW_MS + max(row["unix_ms"] + row["max_ms"] for row in run.timeline.rows if row["max_ms"])
        served = [
            run.timeline.within(run.at(second), run.at(second + 1)).served_rate()
            for second in range(max(OFFER_S, int(drained_ms - run.at(0)) // 1000 + 1))
        ]
        run.details.append(f"{name}, thousand answers in each second: {[each // 1000 for each in served]}")
        figures |= {
            f"{name}_shortfall": max(1 - min(served[:OFFER_S]) / limit, 0),
            f"{name}_wait": run.result["longest_stall_ms"] / queue_ms,
            f"{name}_drain": (drained_ms - run.at(OFFER_S)) / queue_ms,
        }
    return figures | {"partings": run.lab.status()["epoch"] - 1}


def crowded(run: Any) -> dict[str, float]:
    """Both machines' cores stand still for a fifth of the time."""
    with run.load():
        for machine in run.lab.state().machines:
            run.lab.fault(f"crowd {machine}")
    run.lab.fault("resume")
    return {}
