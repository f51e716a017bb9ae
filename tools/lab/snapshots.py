"""The faults that put back, or remove, what the arbiter and a keeper have stored."""

import os
import signal
from collections.abc import Callable

from lab import LabError, disks, power, processes
from lab.arbiter import DATA, SNAPSHOT
from lab.layout import Layout
from lab.state import State


def of_disk(layout: Layout, machine: str) -> str:
    return f"{layout.disk(machine)}-snapshot"


def _places(state: State, nodes: list[str]) -> list[tuple[str, str]]:
    """What those nodes have stored, each with its snapshot."""
    layout = state.layout
    of_keepers = [(layout.disk(name), of_disk(layout, name)) for name in nodes if name in state.keepers]
    return of_keepers + ([(layout.file(DATA), layout.file(SNAPSHOT))] if state.members[0] in nodes else [])


def _copy(source: str, target: str) -> None:
    processes.run(["rm", "-rf", target])
    processes.run(["cp", "-a", "--sparse=always", source, target])


def snapshot(state: State, nodes: list[str]) -> None:
    """Copies their data while all stand still, as a snapshot of one machine's disks would."""
    running = [state.nodes[name].process for name in nodes if state.nodes[name].is_running()]
    processes.send(running, signal.SIGSTOP)
    disks.hold(state.layout, nodes)
    try:
        for stored, copy in _places(state, nodes):
            _copy(stored, copy)
    finally:
        disks.let_go(state.layout, nodes)
        processes.send(running, signal.SIGCONT)


def _restart_after(state: State, nodes: list[str], change_data: Callable[[], object]) -> None:
    power.kill(state, nodes)
    processes.wait_until_gone([each for name in nodes for each in state.nodes[name].dying])
    change_data()
    power.restart(state, nodes)


def wipe_arbiter(state: State) -> None:
    _restart_after(state, state.members, lambda: processes.run(["rm", "-rf", state.layout.file(DATA)]))


def rollback(state: State, nodes: list[str]) -> None:
    def put_back() -> None:
        for stored, copy in places:
            _copy(copy, stored)

    places = _places(state, nodes)
    if not all(os.path.exists(copy) for _, copy in places):
        raise LabError("There is nothing to roll back to: use `snapshot` on the same target first.")
    _restart_after(state, nodes, put_back)
