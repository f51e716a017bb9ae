"""The actions and targets of `./run lab fault`."""

import itertools
import os
import signal
import time

from lab import LabError, disks, power, processes, switch, throttle
from lab.layout import ARBITER, FRONT, LINK, port
from lab.state import State
from lab.status import ask_machines, is_protected, newest, of_service


def _roles(state, service=None):
    """Who is primary and who is backup (or joining), each a machine's name or None."""
    service = service or next(iter(state.services), None)

    def of_pair(answers):
        return of_service(answers, service) if service else answers

    answers = of_pair(ask_machines(state, enough=lambda so_far: is_protected(of_pair(so_far))))
    # Until a takeover, the record still names a primary that is dead or frozen.
    record = newest(answers, "primary") or newest(answers)
    backup = record.get("backup") or newest(answers, "joining").get("machine")
    return {"primary": record.get("primary"), "backup": backup}


def _require(roles, role):
    if not roles[role]:
        raise LabError(f"No machine is the {role} now.")
    return roles[role]


def nodes_of(state, target):
    if "," in target:
        return [node for each in target.split(",") for node in nodes_of(state, each)]
    service, _, role = target.rpartition(":")
    if role in ("primary", "backup") and service in ("", *state.services):
        return [_require(_roles(state, service), role)]
    if target in state.hosts + state.members:
        return [target]
    if target == "all":
        return state.hosts + state.members
    if target == "keeper" and state.keepers:
        return state.keepers
    if target == "arbiter" and state.members:
        return state.members
    if target in ("arbiter-leader", "arbiter-member") and state.members:
        from lab.arbiter import find_member

        return [find_member(state, leader=target == "arbiter-leader")]
    raise LabError(f"This lab has no target `{target}`.")


def _guests(state, target):
    [machine, *_] = nodes_of(state, target)
    if machine not in state.machines:
        raise LabError(f"The target `{target}` has no guest.")
    answer = ask_machines(state, enough=lambda answers: answers[machine])[machine]
    guest = answer and answer["guest_pid"] and processes.identify(answer["guest_pid"])
    if not guest:
        raise LabError(f"Machine {machine} has no guest now.")
    return [guest]


def _cores(state, target):
    """One of those that run only the server's own code."""
    if cores := processes.family(*_guests(state, target))[1:]:
        return cores[-1:]
    raise LabError(f"The guest of `{target}` has only one core.")


def _kill_guest(state, target, find=_guests):
    guests = find(state, target)
    processes.send(guests, signal.SIGKILL)
    state.killed_guests = [*filter(processes.is_alive, state.killed_guests), *guests]
    # A bare server is its own guest, and `restart` must not take it for alive while it dies.
    for node in state.nodes.values():
        if node.process in guests:
            node.process, node.dying = None, guests


def _pause_guest(state, target, find=_guests):
    guests = find(state, target)
    processes.send(guests, signal.SIGSTOP)
    state.frozen_guests += guests


def _machines(state, target):
    machines = state.hosts if target == "all" else nodes_of(state, target)
    if not set(machines) <= set(state.hosts):
        raise LabError(f"The target `{target}` is not a machine.")
    return machines


def _slow(state, target):
    for machine in state.machines if target == "all" else _machines(state, target):
        if machine in state.keepers:
            raise LabError(f"The target `{target}` has no guest.")
        throttle.start(state, machine)


def _with_drives(state: State, target: str) -> list[str]:
    if state.plain_disks:
        raise LabError("A plain disk has no faults. Start the lab without --disk plain.")
    return _machines(state, target)


def _slow_disk(state, target):
    disks.delay_syncs(state, _with_drives(state, target), disks.SLOW_SYNC_MS)


def _crowd(state, target):
    from lab import crowd

    for machine in _machines(state, target):
        if not processes.is_alive(state.crowds.get(machine)):
            name = f"crowd-{machine}"
            state.crowds[machine] = power.start_helper(state, name, crowd.run, state.layout, machine)


def _resume(state):
    processes.send(state.crowds.values(), signal.SIGKILL)
    processes.wait_until_gone(state.crowds.values())
    state.crowds = {}
    throttle.stop_all(state)
    power.thaw(state)


def _stop_all(state):
    from lab.commands import abreast_command, run_on

    def stop():
        giver = processes.start_daemon(lambda: run_on(state, primary, command), state.layout.log("stop"))
        # After a stop that has failed, the machines would never end.
        if os.waitpid(giver[0], 0)[1] == 0:
            processes.wait_until_gone([state.nodes[machine].process for machine in state.hosts])

    primary = _require(_roles(state), "primary")
    command = abreast_command(state, primary, ["stop", "--yes"])
    state.stopping = [*filter(processes.is_alive, state.stopping), power.start_helper(state, "stop", stop)]


def _restart(state):
    def once_stopped(layout):
        while any(map(processes.is_alive, state.stopping)):
            time.sleep(0.02)
            if State.read(layout).stopping != state.stopping:
                return
        inject(layout, "restart")

    if any(map(processes.is_alive, state.stopping)):
        power.start_helper(state, "stop", once_stopped, state.layout)
    else:
        power.restart(state)


def _kill(state, target):
    state.stopping = []
    power.kill(state, nodes_of(state, target))


def _stop(state, target):
    if target == "all":
        _stop_all(state)
        return
    processes.send([state.nodes[name].process for name in nodes_of(state, target)], signal.SIGTERM)


def _one_way(sources, targets, networks):
    return [
        [port(source, network), port(target, network)]
        for source, target, network in itertools.product(sources, targets, networks)
        if source != target
    ]


def _both_ways(these, those, networks):
    return _one_way(these, those, networks) + _one_way(those, these, networks)


def _paths(state, target):
    everyone = state.hosts + state.members
    if target == "all":
        return _both_ways(state.hosts, everyone, (LINK, ARBITER))
    if role := {"clients": "primary", "backup-clients": "backup"}.get(target):
        return _both_ways(nodes_of(state, role), ["clients"], [FRONT])
    if target == "inbound":
        return _one_way(everyone, nodes_of(state, "primary"), (LINK, ARBITER))
    if target in ("link", "one-way"):
        roles = _roles(state)
        others = [roles["backup"]] if roles["backup"] else state.machines
        between = _both_ways if target == "link" else _one_way
        return between([_require(roles, "primary")], others, (LINK, ARBITER))
    isolated = nodes_of(state, target)
    return _both_ways(isolated, set(everyone) - set(isolated), (LINK, ARBITER))


def _cut(state, target):
    state.cuts += _paths(state, target)
    switch.apply_cuts(state)


def _mute(state, target):
    state.muted += nodes_of(state, target)
    switch.apply_cuts(state)


def _heal(state):
    state.cuts, state.muted = [], []
    disks.delay_syncs(state, state.hosts)
    disks.fail_writes(state.layout, state.hosts, failing=False)
    switch.apply_cuts(state, stop_losing_arp=True)


def _wipe(state, target):
    if target == "arbiter" and state.members:
        from lab import snapshots

        snapshots.wipe_arbiter(state)
    else:
        power.wipe(state, _machines(state, target))


def _on_snapshots(action):
    def act(state, target):
        from lab import snapshots

        nodes = nodes_of(state, target)
        if not set(target.split(",")) <= {"arbiter", "keeper", *state.keepers}:
            raise LabError(f"`{action}` takes only the targets `arbiter`, `keeper` and `keeper,arbiter`.")
        getattr(snapshots, action)(state, nodes)

    return act


WITH_TARGET = {
    "kill": _kill,
    "pause": lambda state, target: power.freeze(state, nodes_of(state, target)),
    "cut": _cut,
    "mute": _mute,
    "stop": _stop,
    "kill-guest": _kill_guest,
    "pause-guest": _pause_guest,
    "kill-core": lambda state, target: _kill_guest(state, target, _cores),
    "pause-core": lambda state, target: _pause_guest(state, target, _cores),
    "slow": _slow,
    "crowd": _crowd,
    "slow-disk": _slow_disk,
    "fail-disk": lambda state, target: disks.fail_writes(state.layout, _with_drives(state, target)),
    "respawn": lambda state, target: power.respawn(state, _machines(state, target)),
    "wipe": _wipe,
    **{action: _on_snapshots(action) for action in ("snapshot", "rollback")},
}
WITHOUT_TARGET = {
    "restart": _restart,
    "resume": _resume,
    "heal": _heal,
    "lose-arp": lambda state: switch.lose_arp(state.layout, *nodes_of(state, "primary")),
}


def inject(layout, action, target=None):
    with State.edit(layout) as state:
        if action in WITHOUT_TARGET:
            WITHOUT_TARGET[action](state)
        elif action not in WITH_TARGET:
            known = ", ".join([*WITH_TARGET, *WITHOUT_TARGET])
            raise LabError(f"There is no action `{action}`. There are: {known}.")
        elif target is None:
            raise LabError(f"The action `{action}` needs a target.")
        else:
            WITH_TARGET[action](state, target)
