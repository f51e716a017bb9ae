"""Asks the machines how they are, and works out who has which role."""

import json
import os
import select
import socket
import time
from typing import Any

from lab.layout import BARE_MODES, CLIENT_ADDRESSES, SERVICE_ADDRESS
from lab.namespaces import entered

ANSWER_TIMEOUT_S = 0.5
COUNTERS = ("checkpoints_total", "miscompares_total", "connections_tracked", "held_bytes")


def ask_machines(state, enough=lambda answers: False, keepers_too=False):
    """Each machine's own status, or None. Asks all at once, until it has `enough`."""
    answers = dict.fromkeys(state.hosts if keepers_too else state.machines)
    running = [machine for machine in answers if state.nodes[machine].is_running()]
    if state.mode in BARE_MODES:
        return answers | {machine: _bare_server_status(state, machine) for machine in running}

    pending = {}
    poller = select.poll()
    for machine in running:
        if connection := _send_request(state.layout.admin_socket(machine)):
            pending[connection.fileno()] = machine, connection, bytearray()
            poller.register(connection, select.POLLIN)
    deadline = time.monotonic() + ANSWER_TIMEOUT_S
    # What has come is read even after the deadline, since it may be this process that was held up.
    while pending and not enough(answers) and (ready := poller.poll(max(0, deadline - time.monotonic()) * 1000)):
        for descriptor, _ in ready:
            machine, connection, text = pending[descriptor]
            try:
                if more := connection.recv(65536):
                    text += more
                    continue
                answers[machine] = json.loads(text)
            except (OSError, ValueError):
                pass  # It died while answering.
            poller.unregister(descriptor)
            pending.pop(descriptor)[1].close()
    for _, connection, _ in pending.values():
        connection.close()
    return answers


def _send_request(path):
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        connection.connect(path)
        connection.sendall(b"status\n")
        return connection
    except OSError:
        connection.close()
        return None


def _has_listener(table):
    """The kernel lists listeners first, and the whole table is slow to read."""
    if not os.path.exists(path := f"/proc/thread-self/net/{table}"):
        return False
    with open(path) as file:
        file.readline()
        return file.readline().split()[3:4] == ["0A"]


def _has_service_address():
    with socket.socket() as probe:
        try:
            probe.bind((SERVICE_ADDRESS, 0))
        except OSError:
            return False
    return True


def _bare_server_status(state, machine):
    with entered(state.layout, machine):
        if not _has_listener("tcp") and not _has_listener("tcp6"):
            return None
        serving = _has_service_address()
    return {
        "machine": machine,
        "role": "primary" if serving else "spare",
        "serving": serving,
        "protected": False,
        "epoch": 0,
        "primary": machine,
        "backup": None,
        "guest_pid": state.nodes[machine].process[0],
    }


def newest(answers, role=None):
    """The answer with the highest epoch, among those in `role` if one is given, or {}."""
    found = [answer for answer in answers.values() if answer and role in (None, answer["role"])]
    return max(found, key=lambda answer: answer["epoch"] or 0, default={})


def is_paired(status: dict[str, Any]) -> bool:
    """Protected, but that the third seat may be away: all that two living machines can be."""
    if not status["serving"] or not status["backup"]:
        return False
    replicas = [status["machines"].get(status[role]) or {} for role in ("primary", "backup")]
    is_well = all(each.get("protected") or each.get("obstacle") == "seat_away" for each in replicas)
    return is_well and replicas[0]["epoch"] == replicas[1]["epoch"] and replicas[1]["role"] == "backup"


def is_protected(answers):
    primary = newest(answers, "primary")
    backup = answers.get(primary.get("backup")) or {}
    return bool(
        primary.get("protected")
        and backup.get("protected")
        and backup["role"] == "backup"
        and backup["epoch"] == primary["epoch"]
    )


def of_service(answers, service):
    """The answers of the machines that work for one of a fleet's services."""
    return {name: each for name, each in answers.items() if each and each["service"] == service}


def lab_status(state):
    answers = ask_machines(state, keepers_too=True)
    keepers = {name: answers.pop(name) for name in state.keepers}
    pairs = {
        service: _pair_status(state, of_service(answers, service), address)
        for service, address in state.services.items()
    }
    if pairs:
        status = _fleet_status(pairs, answers)
    else:
        status = _pair_status(state, answers, SERVICE_ADDRESS)
    if len(state.machines) == 2 or pairs:
        status["protected"] &= all(map(_has_its_seats, keepers.values()))
    return status | {"client_addresses": CLIENT_ADDRESSES, "mode": state.mode, "machines": answers, "keepers": keepers}


def _has_its_seats(keeper: dict[str, Any] | None) -> bool:
    """The replicas take a moment to miss a keeper that has gone, or has come back empty."""
    seats = keeper.get("keeps", {"": keeper}).values() if keeper else [None]
    return all(seat and seat["keeping"]["promised_epoch"] is not None and not seat["note"] for seat in seats)


def _fleet_status(pairs, answers):
    return {
        **next(iter(pairs.values())),
        **{what: all(pair[what] for pair in pairs.values()) for what in ("serving", "protected")},
        "congested": any(pair["congested"] for pair in pairs.values()),
        "pairs": pairs,
        "spares": [name for name, each in answers.items() if each and each["role"] == "spare"],
    }


def _pair_status(state, answers, address):
    primary = newest(answers, "primary")
    backup = answers.get(primary.get("backup")) or {}
    return {
        "serving": False,
        "spare": None,
        **dict.fromkeys(COUNTERS, 0),
        **primary,
        "service_address": address,
        "protected": is_protected(answers) and not _lost_a_process(state, answers),
        "congested": any(replica.get("congested") for replica in (primary, backup)),
        "epoch": (primary or newest(answers)).get("epoch") or 0,
        "primary": primary.get("machine"),
        "backup": primary["backup"] if primary else newest(answers, "backup").get("machine"),
    }


def _lost_a_process(state, answers):
    """Whether the lab has stopped or killed a guest that the pair still counts on."""
    primary = newest(answers, "primary")
    guests = [answers[machine]["guest_pid"] for machine in (primary["machine"], primary["backup"])]
    return any(pid in guests for pid, _ in state.frozen_guests + state.killed_guests)
