"""`./run lab on` and `./run lab abreast`: an operator's commands on one node."""

import os
import time

from lab import LabError, power, processes
from lab.faults import nodes_of
from lab.layout import BARE_MODES
from lab.mounts import enter_machine
from lab.state import State

BOOT_TIMEOUT_S = 60


def find_node(state: State, target: str) -> str:
    if os.path.exists(state.layout.namespace_path(target)):
        return target
    node, *others = nodes_of(state, target)
    if others:
        raise LabError(f"The target `{target}` is more than one node.")
    return str(node)


def abreast_command(state: State, machine: str, words: list[str]) -> list[str]:
    if machine not in state.hosts or state.mode in BARE_MODES:
        raise LabError(f"`abreast` is not on {machine}.")
    return [os.path.join(state.layout.scratch, "abreast"), *words]


def run_on(state: State, node: str, command: list[str]) -> None:
    """Becomes the command. A machine that is off is lent its disk, but a killed one stays silent."""
    layout = state.layout
    if node not in state.hosts:
        processes.become(layout.inside(node, command), os.environ)
    state, folder = _after_boot(state, node), os.getcwd()
    enter_machine(state, node)
    os.chdir(folder if os.path.isdir(folder) else "/")
    settings = {"ABREAST_CONFIG": layout.configuration(node), **layout.own_folders(node)}
    processes.become(command, power.environment(state.nodes[node]) | settings)


def _after_boot(state: State, machine: str) -> State:
    """`restart` returns at once, and a boot begins by ending all that runs on the machine."""
    deadline = time.monotonic() + BOOT_TIMEOUT_S
    while state.nodes[machine].booting and processes.is_alive(state.nodes[machine].process):
        if time.monotonic() > deadline:
            raise LabError(f"{machine} did not boot.")
        time.sleep(0.01)
        state = State.read(state.layout)
    return state
