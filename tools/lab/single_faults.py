"""The faults that a protected pair must hide from its clients, and taking a lab through them."""

import time
from typing import NamedTuple

from lab import LabError, arbiter

UNDOING = {"kill": "restart", "pause": "resume", "cut": "heal"}

# Which replica must go on serving, by the role that it had. None: either may.
REPLICA_FAULTS = {
    **{f"{action} primary": "backup" for action in (*UNDOING, "kill-guest", "pause-guest")},
    **{f"{action} backup": "primary" for action in (*UNDOING, "kill-guest", "pause-guest")},
    "cut clients": "backup",
    "cut inbound": "backup",
    "cut link": None,
    "cut one-way": None,
}
# For a guest on several cores.
CORE_FAULTS = {
    f"{action}-core {role}": survivor
    for action in ("kill", "pause")
    for role, survivor in (("primary", "backup"), ("backup", "primary"))
}
ARBITER_FAULTS = [
    f"{action} {target}"
    for target in ("arbiter", "arbiter-leader", "arbiter-member")
    for action in UNDOING
]
SINGLE_FAULTS = [*REPLICA_FAULTS, *ARBITER_FAULTS]

# A fault that lasts this long can't pass for a stall within the promised 2 s.
LASTING_S = 2.2
# One that ends within this races with the timeouts that it has started.
BRIEF_S = 0.35
# Longer than any timeout, so that no earlier fault is still working itself out. The longest is a
# client's: Linux repeats a lost SYN after 1.02 s.
STEADY_S = 1.1


class Step(NamedTuple):
    words: str
    hold_s: float


class Outcome(NamedTuple):
    began_unix_ms: float
    before: dict  # the lab's status
    during: dict  # its status just before the undoing
    protected_after_s: float  # counted from the undoing


def random_schedule(generator, count):
    """Three faults in four strike a replica. Two in three last, and the rest are brief."""
    for _ in range(count):
        words = generator.choice(ARBITER_FAULTS if generator.random() < 0.25 else [*REPLICA_FAULTS])
        is_brief = generator.random() < 1 / 3
        yield Step(words, generator.uniform(0, BRIEF_S) if is_brief else LASTING_S)


def wait_steady(lab, timeout_s=10):
    """Waits until the next fault would be the only one. Returns when that protection began."""
    deadline = time.monotonic() + timeout_s
    while True:
        epoch, since = lab.wait_protected(deadline - time.monotonic())["epoch"], time.monotonic()
        lab.wait_for("etcd", lambda _: arbiter.is_healthy(lab.state()), 30)
        time.sleep(max(0, since + STEADY_S - time.monotonic()))
        status = lab.status()
        if status["protected"] and status["epoch"] == epoch:
            return since
        if time.monotonic() > deadline:
            raise LabError(f"The pair did not stay protected. The status is {status}")


def endure(lab, step, timeout_s=10):
    """Injects a fault, undoes it, and waits for the pair to be protected again."""
    before, began_unix_ms = lab.wait_protected(), time.time() * 1000
    lab.fault(step.words)
    time.sleep(step.hold_s)
    during = lab.status()
    lab.fault(UNDOING[step.words.split()[0].partition("-")[0]])
    undone_at = time.monotonic()
    return Outcome(began_unix_ms, before, during, wait_steady(lab, timeout_s) - undone_at)
