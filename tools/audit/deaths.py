"""One of three machines falls sick in some way, and then dies. Nothing may ever rest on it alone."""

import csv
import random
import time
from typing import Any

from audit.faults import Spans, lab, machine_named, output_of, status_of
from audit.verdict import Verdict

Status = dict[str, Any]

UNTIL_DEATH = " until death"
RELEASED_ALONE = "bytes released alone"
LONGEST_SICKNESS_S, DEAD_FOR_S = 4, 2.3
ANYBODYS = ("kill", "pause", "cut", "slow", "crowd", "slow-disk")
A_REPLICAS = ("kill-guest", "pause-guest", "mute")
# The machine that dies after each fault of the network. For the link it may be either replica.
OF_NETWORK = {
    "clients": ["primary"],
    "inbound": ["primary"],
    "backup-clients": ["backup"],
    "link": ["primary", "backup"],
    "one-way": ["primary", "backup"],
}
SICKNESSES = [
    *(f"{action} {role}{UNTIL_DEATH}" for action in ANYBODYS for role in ("primary", "backup", "spare")),
    *(f"{action} {role}{UNTIL_DEATH}" for action in A_REPLICAS for role in ("primary", "backup")),
    *(f"cut {target}{UNTIL_DEATH}" for target in OF_NETWORK),
]


def _released_alone(folder: str, before: Status) -> dict[str, int]:
    """By each machine that answers, since `before`."""
    count = "released_alone_bytes_total"
    now = {name: its[count] for name, its in status_of(folder)["machines"].items() if its}
    return {name: max(0, total - (before["machines"][name] or {}).get(count, 0)) for name, total in now.items()}


def sicken_and_kill(folder: str, fault: str, before: Status, verdict: Verdict, spans: Spans) -> str:
    action, target = fault.split()[:2]
    victim = machine_named(random.choice(OF_NETWORK.get(target, [target])), before)
    # Each attempt to pair may move the address, and so may the death.
    spans.successions.append((time.time(), 4))
    spans.strikes.append(time.time())
    if victim in before["keepers"] and action == "slow":
        action = "crowd"  # It has no guest to slow.
    alone: dict[str, int] = {}
    if action == "kill":
        spans.plain_kills.append(time.time())
    else:
        output_of(lab("fault", folder, action, target if target in OF_NETWORK else victim))
        time.sleep(random.uniform(0, LONGEST_SICKNESS_S))
        alone = _released_alone(folder, before)
        spans.strikes.append(time.time())
    killed_at = time.time()
    output_of(lab("fault", folder, "kill", victim))
    time.sleep(DEAD_FOR_S)
    for name, released in (alone | _released_alone(folder, before)).items():
        verdict.check("P8", not released, f"{name} released {released} bytes alone, after {fault}")
        verdict.count(RELEASED_ALONE, released)
    for undoing in ("resume", "heal", "restart"):
        output_of(lab("fault", folder, undoing))
    verdict.count("deaths")
    return f"{killed_at:.3f} * {victim} died\n{time.time():.3f} * all is back\n"


def judge_kills(timeline: str, spans: Spans, most_stall_ms: float, verdict: Verdict) -> None:
    """A machine that dies without a sickness has a tighter bound than P3's."""
    with open(timeline) as file:
        rows = [(int(row["unix_ms"]) / 1000, float(row["max_ms"])) for row in csv.DictReader(file)]
    for at in spans.plain_kills:
        stall_ms = max((wait for began, wait in rows if at - 0.1 <= began <= at + DEAD_FOR_S), default=0)
        verdict.check("P3", 0 < stall_ms <= most_stall_ms, f"the kill at {at:.3f} stalled clients for {stall_ms} ms")
        verdict.longest_stall_s["a kill"] = max(verdict.longest_stall_s["a kill"], stall_ms / 1000)


def figures_of(verdict: Verdict) -> str:
    stalls_s = verdict.longest_stall_s
    return (
        f"{verdict.counts['deaths']} deaths, {verdict.counts[RELEASED_ALONE]} {RELEASED_ALONE}, "
        f"longest stall {max(stalls_s.values(), default=0) * 1000:.0f} ms, "
        f"at a plain kill {stalls_s['a kill'] * 1000:.0f} ms"
    )
