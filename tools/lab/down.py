"""`./run lab down`. It keeps the logs, configurations and captures, and is safe to repeat."""

import contextlib
import os
import shutil

from lab import LabError, arbiter, disks, processes, snapshots
from lab.layout import KEEPER
from lab.state import State, locked


def down(layout):
    with locked(layout.folder):
        nodes = layout.nodes_with_namespaces()
        paths = [layout.namespace_path(node) for node in nodes]
        disks.cut_power(layout, nodes)
        processes.exterminate(_recorded_processes(layout), paths)
        disks.remove(layout, nodes)
        for node in nodes:
            processes.run(["ip", "netns", "delete", layout.namespace(node)])
        for folder in (layout.scratch, layout.file(arbiter.DATA), layout.file(arbiter.SNAPSHOT)):
            shutil.rmtree(folder, ignore_errors=True)
        processes.run(["rm", "-rf", snapshots.of_disk(layout, KEEPER)])
        with contextlib.suppress(FileNotFoundError):
            os.remove(layout.file("lab.json"))


def _recorded_processes(layout):
    try:
        state = State.read(layout)
    except LabError:
        return []
    families = [processes.family(node.process) + node.dying for node in state.nodes.values()]
    return sum(families, [*state.throttles.values()])
