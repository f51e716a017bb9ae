"""Scenarios without faults. Each drives a Run, and returns the benchmark's own figures."""

import itertools
import math
import time

from bench.plot import write_bars, write_curve
from bench.run import CARDS_IN_MIB, Run
from bench.timeline import ROW_MS, Span
from bench.watcher import memory_mib
from lab.layout import PAIRED_MODES

P99_LIMIT_MS = 20
CORES_P99_LIMIT_MS, CORE_COUNTS = 10, (1, 2, 4, 8)
STRAGGLERS_MS = 1000
CALM_SPAN_MS = 500
BURSTS, BURST_GAP = 5, 4  # a gap lasts as long as this many bursts
SIZES_MIB = (64, 256, 1024, 4096)
CHURNS_MIB_PER_S = (125, 250, 500, 1000, 2000)


def steady(run):
    with run.load():
        pass
    pair = run.figures["pair"]
    shown = {"checkpoints": "checkpoints", "pause": "mean_pause_ms", "wait": "mean_wait_ms"}
    return {short: pair[name] for short, name in shown.items() if name in pair}


def racing(run):
    """Threads that race make miscompares, and those make checkpoints."""
    figures, seconds = steady(run), run.watcher.seconds()
    rates = {
        f"{name}_per_s": round(run.figures["pair"][name] / seconds)
        for name in ("miscompares", "checkpoints")
    }
    return rates | {name: value for name, value in figures.items() if name != "checkpoints"}


def false_alarms(run):
    """The longest silence shows how near the pair came to one."""
    steady(run)
    silences = (status.get("longest_silence_ms") or 0 for _, status in run.watcher.samples)
    return {"longest_silence_ms": max(silences)}


def agreement(run):
    steady(run)
    pair = run.figures["pair"]
    return {
        "responses": run.result["measured"],
        "miscompares": pair["miscompares"],
        "forced": pair["forced_checkpoints"],
    }


def costs(run):
    steady(run)
    cores = [value for name, value in run.figures["costs"].items() if name.endswith("_cores")]
    return {"cores": cores, "extra_mib": run.figures["costs"]["extra_mib"]}


def what_is_told(run):
    """What the operator learns from the primary's status and log."""
    figures = steady(run)
    notes = list(dict.fromkeys(filter(None, (each.get("note") for _, each in run.watcher.samples))))
    log = run.lab.log(run.watcher.samples[-1][1]["primary"]).splitlines()
    run.details += [*(f"note {note}" for note in notes), *(f"log {line}" for line in log[-5:])]
    if run.figures["pair"]["protected_share"] == 1:
        return figures
    return {"note": notes[-1].split(": ", 1)[-1] if notes else None}


def storm(share, in_bursts=False, **load):
    """The middle third of the run has this share of answers that truly differ."""

    def scenario(run):
        start_s, end_s = run.seconds / 3, run.seconds * 2 / 3
        shape = {"hw_share": share, "hw_from": start_s, "hw_until": end_s, **load}
        if in_bursts:  # The last one ends with the storm.
            burst_s = (end_s - start_s) / (BURSTS + (BURSTS - 1) * BURST_GAP)
            shape |= {"hw_on": burst_s, "hw_off": burst_s * BURST_GAP}
        with run.load(hw_calm_share=run.settings.load["hw_share"], histograms=True, **shape):
            run.mark("storm", run.at(start_s))
            run.mark("calm", run.at(end_s))
        during = run.timeline.within(run.at(start_s), run.at(end_s))
        return {
            "storm_rate": during.served_rate(),
            "storm_p99": during.percentile_ms(0.99),
            "normal_after_s": normal_after_s(run, start_s, end_s),
        }

    return scenario


def normal_after_s(run, start_s, end_s):
    """How long after some trouble's end p99 was again about what it was before its start."""
    normal_p99_ms = run.timeline.within(run.at(0), run.at(start_s)).percentile_ms(0.99)
    limit_ms = max(2 * normal_p99_ms, normal_p99_ms + 1)
    for row in run.timeline.within(run.at(end_s), run.at(run.seconds)).rows:
        ahead = run.timeline.within(row["unix_ms"], row["unix_ms"] + CALM_SPAN_MS)
        if max(row["p99_ms"], ahead.percentile_ms(0.99)) <= limit_ms:
            return (row["unix_ms"] - run.at(end_s)) / 1000
    return None


def climb(run, is_beyond, lab_changes=None):
    """Raises the rate until `is_beyond(rate, span)` of a step. Returns that pair for each step."""
    load, steps = run.settings.load, []
    step_s = float(load["step_every"])
    with run.load(lab_changes, duration=0, histograms=True):
        for number in range(max(1, int(run.seconds / step_s))):
            rate = round(float(load["rate"]) + number * float(load["rate_step"]))
            start_ms, end_ms = run.at(number * step_s), run.at((number + 1) * step_s)
            steps.append((rate, start_ms, end_ms))
            run.mark(f"{rate / 1000:g}k/s", start_ms)
            run.sleep_until((number + 1) * step_s)
            written = _timeline_past(run, end_ms)
            if not written or is_beyond(rate, written.within(start_ms, end_ms)):
                break
    return [(rate, run.timeline.within(*times)) for rate, *times in steps]


def _timeline_past(run, unix_ms):
    """None if the answers are so late that the rate would climb far while we waited."""
    while time.time() * 1000 < unix_ms + STRAGGLERS_MS:
        time.sleep(ROW_MS / 1000)
        if (written := Span.read(run.timeline_path)).between(unix_ms, math.inf).rows:
            return written
    return None


def _draw(run, axis, points):
    """`points` are (x, p50, p99)."""
    write_curve(f"{run.folder}/curve.svg", run.name, axis, points)
    run.details += [f"{x:g} {axis}: p50_ms={p50} p99_ms={p99}" for x, p50, p99 in points]
    return [p99 for _, _, p99 in points]


def rising_load(run):
    steps = climb(run, lambda _, span: span.percentile_ms(0.99) > P99_LIMIT_MS)
    points = [(rate / 1000, *map(span.percentile_ms, (0.5, 0.99))) for rate, span in steps]
    p99s = _draw(run, "thousand requests/s", points)
    held = [rate for (rate, _), p99 in zip(steps, p99s) if p99 <= P99_LIMIT_MS]
    starts = [run.at(number * float(run.settings.load["step_every"])) for number in range(len(steps) + 1)]
    for (rate, _), times in zip(steps, itertools.pairwise(starts)):
        run.details.append(f"{rate / 1000:g} thousand requests/s: busy={run.watcher.busy_shares(*times)}")
    return {"max_rate": max(held, default=None), "p99s": p99s}


def rising_cores(run):
    """With as many threads as cores. A step counts only if the pair was protected throughout."""

    def is_beyond(_, span):
        lost = run.watcher.first_seen_ms(0, protected=False) if has_backup else None
        failed_ms = span.rows[-1]["unix_ms"] + ROW_MS if span.rows else math.inf
        return span.percentile_ms(0.99) > CORES_P99_LIMIT_MS or (lost or math.inf) <= failed_ms

    has_backup, rates = run.settings.lab.get("mode", "lockstep") in PAIRED_MODES, []
    for cores in CORE_COUNTS:
        steps = climb(run, is_beyond, {"cores": cores, "threads": cores})
        rates.append(max((step[0] for step in steps if not is_beyond(*step)), default=0))
        p99s = " ".join(f"{rate // 1000}k={span.percentile_ms(0.99)}" for rate, span in steps)
        run.details.append(f"{cores} cores, p99_ms: {p99s}")
    write_bars(f"{run.folder}/curve.svg", "The highest rate that holds", CORE_COUNTS, rates)
    return {"cores": list(CORE_COUNTS), "max_rates": rates}


def rising_size(run):
    points = []
    for mib in SIZES_MIB:
        if (cards := mib * CARDS_IN_MIB) <= int(run.settings.lab["cards"]):
            with run.load({"cards": cards}):
                pass
            points.append((mib, run.result["p50_ms"], run.result["p99_ms"]))
    return {"mib": [mib for mib, *_ in points], "p99s": _draw(run, "MiB of cards", points)}


def rising_churn(run: Run) -> dict[str, list[float]]:
    points, shares = [], []
    for churn in CHURNS_MIB_PER_S:
        if churn <= int(run.settings.lab["churn"]):
            with run.load({"churn": churn}):
                pass
            points.append((churn, run.result["p50_ms"], run.result["p99_ms"]))
            shares.append(round(run.figures["pair"]["protected_share"], 2))
    p99s = _draw(run, "MiB/s of churn", points)
    return {"churns": [churn for churn, *_ in points], "p99s": p99s, "protected": shares}


def overload(offer_s):
    """Climbs until a tenth of the load is left waiting, and then offers twice the most served."""

    def scenario(run):
        steps = climb(run, lambda rate, span: span.served_rate() < 0.9 * rate)
        offered, most_mib = 2 * max(span.served_rate() for _, span in steps), 0
        memory_before = max(memory_mib(run.lab).values())
        with run.load(rate=offered, rate_step=0, warm_up=0, duration=offer_s):
            # The backlog outlasts the offer.
            while run.client.is_running() and not run.client.said("closing"):
                most_mib = max(most_mib, *memory_mib(run.lab).values())
                time.sleep(0.5)
        return {
            "offered": offered,
            "served": run.timeline.within(run.at(0), run.at(offer_s)).served_rate(),
            "held_mib": round(run.figures["pair"]["most_held_bytes"] / (1 << 20), 1),
            "grew_mib": most_mib - memory_before,
            "lag": round(run.result["send_lag_p99_ms"]),
        }

    return scenario
