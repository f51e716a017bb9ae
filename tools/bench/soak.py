"""`./run bench soak`: one random fault after another, with the same connections open throughout."""

import collections
import random
import time

from bench.run import CARDS_IN_MIB
from bench.timeline import ROW_MS, Span
from lab import LabError
from lab.single_faults import LASTING_S, endure, random_schedule

JOIN_LIMIT_S = 10  # for each GiB of guest, or less


class Soak:
    def __init__(self, count, seed):
        self._seed = random.getrandbits(32) if seed is None else seed
        self._steps = list(random_schedule(random.Random(self._seed), count))
        self._outcomes = []

    def run(self, lab, load):
        print(f"fault_seed={self._seed}")
        timeout_s = JOIN_LIMIT_S * max(1, int(lab.options["cards"]) / CARDS_IN_MIB / 1024)
        time.sleep(1)
        for number, step in enumerate(self._steps, 1):
            print(f"fault {number} of {len(self._steps)}: {step.words} for {step.hold_s:.2f} s")
            self._outcomes.append(endure(lab, step, timeout_s))
            if not load.is_running():
                raise LabError(f"The load ended early: {load.finish()}")

    def _longest_waits_ms(self, timeline, column):
        """For each fault, the longest wait of anything sent between it and the next."""
        rows = [(row["unix_ms"], row[column]) for row in Span.read(timeline).rows]
        starts = [outcome.began_unix_ms - ROW_MS for outcome in self._outcomes]
        for start, end in zip(starts, [*starts[1:], float("inf")]):
            yield max(wait_ms for unix_ms, wait_ms in rows if start <= unix_ms < end)

    def table(self, timeline):
        """Lines that give the spread of the stalls, and of the time until protected, by kind."""
        measures = {
            "request's stall, ms": self._longest_waits_ms(timeline, "max_ms"),
            "dial's stall, ms": self._longest_waits_ms(timeline, "connect_max_ms"),
            "undone to protected, ms": (each.protected_after_s * 1000 for each in self._outcomes),
        }
        kinds = collections.defaultdict(list)
        for step, *figures in zip(self._steps, *measures.values()):
            kinds[step.words if step.hold_s == LASTING_S else "any, soon undone"].append(figures)
        everything = [figures for each in kinds.values() for figures in each]
        titles = _columns(["least", "p50", "p90", "most"])
        yield " " * 26 + "".join(name.rjust(len(titles)) for name in measures)
        yield f"{'fault':21}count{titles * len(measures)}"
        for kind, figures in [*sorted(kinds.items()), ("all", everything)]:
            yield f"{kind:21}{len(figures):5}" + "".join(map(_spread, zip(*figures)))


def _columns(values):
    return "  " + "".join(f"{value:>6}" for value in values)


def _spread(values):
    ranked = sorted(values)
    places = (min(int(share * len(ranked)), len(ranked) - 1) for share in (0, 0.5, 0.9, 1))
    return _columns(round(ranked[place]) for place in places)
