"""Waiting for a lab to come up, and saying why it did not."""

import time

from lab import LabError
from lab.processes import how_it_ended, is_alive


def log_tail(path, lines=15):
    try:
        with open(path, errors="replace") as file:
            return "".join(file.readlines()[-lines:]).rstrip()
    except FileNotFoundError:
        return ""


def wait_for(state, what, condition, timeout_s=30, suspects=()):
    """Fails as soon as any node exits. At the deadline, quotes the logs of `suspects`."""
    deadline = time.monotonic() + timeout_s
    while not condition():
        for name, node in state.nodes.items():
            if node.process and not is_alive(node.process):
                raise LabError(f"{name} {how_it_ended(node.process)}:\n{log_tail(state.layout.log(name))}")
        if time.monotonic() > deadline:
            logs = "".join(f"\n{name}:\n{log_tail(state.layout.log(name))}" for name in suspects)
            raise LabError(f"Gave up waiting for {what} after {timeout_s} s.{logs}")
        time.sleep(0.02)
