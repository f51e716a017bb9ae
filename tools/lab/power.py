"""Starting, killing, freezing and restarting nodes. The caller holds the state for editing."""

import os
import resource
import signal

from lab import LabError, disks, processes, switch
from lab.namespaces import run_in
from lab.state import State


def environment(node):
    """Ours, less what would redirect a daemon: proxies, and etcd's own settings."""
    inherited = {
        name: value
        for name, value in os.environ.items()
        if not name.lower().endswith("_proxy") and not name.startswith("ETCD")
    }
    return inherited | node.environment


def start(state, name, place=None, prepare=lambda: None, finish=lambda: None, replaced=()):
    """Starts a node's program, in its own namespace or in that of `place`.

    The `replaced` processes are killed only once the new one holds their machine's mounts.
    """
    node = state.nodes[name]

    def body():
        prepare()
        command = state.pinned(name, node.command)
        if name in state.hosts:
            from lab import mounts, volumes

            mounts.enter_machine(state, name)
            processes.exterminate(replaced, [])
            volumes.mount(state.layout, name, environment(node))
        else:
            command = state.layout.inside(place or name, command)
        finish()
        os.chdir(state.directory if os.path.isdir(state.directory) else "/")
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        os.execvpe(command[0], command, environment(node))

    node.process = processes.start_daemon(body, state.layout.log(name))


def start_helper(state, name, work, *arguments):
    """Calls `work` in the background. It begins on the switch, where `down` finds it."""

    def body():
        from lab.mounts import join_network

        join_network(state.layout, "switch")
        work(*arguments)

    return processes.start_daemon(body, state.layout.log(name))


def kill(state, names):
    nodes = [state.nodes[name] for name in names]
    for node in nodes:
        node.dying = [*filter(processes.is_alive, node.dying), *processes.family(node.process)]
        node.silent, node.process, node.frozen = True, None, []
    # The disks stop first, so that no sync can finish after the last frame has left.
    disks.hold(state.layout, names)
    try:
        switch.apply_cuts(state)
        for node in nodes:
            processes.send(node.dying, signal.SIGKILL)
    finally:
        disks.cut_power(state.layout, names)
    # Then whatever `lab on` has left running there, which takes longer to find.
    places = [state.layout.namespace_path(name) for name in names if name in state.hosts]
    processes.send(processes.in_namespaces(places), signal.SIGKILL)


def respawn(state: State, machines: list[str]) -> None:
    """A restart that is no reboot, so the page cache stays."""
    for name in machines:
        if not processes.is_alive(state.nodes[name].process):
            raise LabError(f"Machine {name} is off.")
    for name in machines:
        start(state, name, replaced=processes.family(state.nodes[name].process))


def wipe(state, machines):
    if running := [name for name in machines if processes.is_alive(state.nodes[name].process)]:
        raise LabError(f"Machine {running[0]} is not off: kill it before wiping its disk.")
    disks.cut_power(state.layout, machines)
    for machine in machines:
        disks.make_empty(state, state.layout.disk(machine))


def freeze(state, names):
    nodes = [state.nodes[name] for name in names]
    for node in nodes:
        node.frozen = processes.family(node.process)
    for node in nodes:
        processes.send(node.frozen, signal.SIGSTOP)
    switch.apply_cuts(state)


def thaw(state):
    frozen = [process for node in state.nodes.values() for process in node.frozen]
    for node in state.nodes.values():
        node.frozen = []
    if frozen:
        switch.apply_cuts(state)
    # Guests first, so that no replica wakes to find its guest stuck.
    processes.send(state.frozen_guests + frozen[::-1], signal.SIGCONT)
    state.frozen_guests = []


def restart(state, names=None):
    """Boots each node that is down. A large process is slow to die, so the wait is the daemon's."""
    for name in names or state.hosts + state.members:
        node = state.nodes[name]
        if not processes.is_alive(node.process):
            node.booting = True
            layout = state.layout
            start(state, name, prepare=lambda: _boot(layout, name, node), finish=lambda: _end_boot(layout, name))


def _boot(layout, name, node):
    processes.exterminate(node.dying, [layout.namespace_path(name)])
    print(f"--- the lab restarts {name} ---", flush=True)
    if node.silent:
        # The kernel outlived the "power loss", and is still trying to close the dead sockets politely.
        run_in(layout, name, ["ss", "--kill", "--tcp", "--numeric", "state", "all"])
    with State.edit(layout) as state:
        booted = state.nodes[name]
        booted.silent, booted.dying = False, []
        if node.silent:
            switch.apply_cuts(state)


def _end_boot(layout, name):
    """Only now may `lab on` run there, since the volumes are mounted."""
    with State.edit(layout) as state:
        state.nodes[name].booting = False
