"""The commands of `./run lab`. Each imports only what it needs, so as to start fast."""

import json
import os
import signal
import sys

from lab import LabError, processes
from lab.layout import Layout
from lab.state import State

USAGE = """usage: ./run lab up DIR [options] [-- GUEST COMMAND]
       ./run lab status DIR
       ./run lab exec DIR -- COMMAND
       ./run lab on DIR TARGET -- COMMAND
       ./run lab abreast DIR TARGET WORD...
       ./run lab fault DIR ACTION [TARGET]
       ./run lab down DIR"""


def _up(layout, arguments):
    from lab.options import parse_options
    from lab.up import up

    # A caller that gives up waiting should not leave half a lab behind.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    up(layout, parse_options(arguments))


def _status(layout, _arguments):
    from lab.status import lab_status

    print(json.dumps(lab_status(State.read(layout))))


def _command(arguments):
    command = arguments[1:] if arguments[:1] == ["--"] else arguments
    if not command:
        raise LabError(USAGE)
    return command


def _exec(layout, arguments):
    command = _command(arguments)
    command = State.read(layout).pinned("clients", command)
    processes.become(layout.inside("clients", command), os.environ)


def _on(layout, arguments):
    from lab.commands import find_node, run_on

    command, state = _command(arguments[1:]), State.read(layout)
    run_on(state, find_node(state, arguments[0]), command)


def _abreast(layout, arguments):
    from lab.commands import abreast_command, find_node, run_on

    words, state = _command(arguments[1:]), State.read(layout)
    machine = find_node(state, arguments[0])
    run_on(state, machine, abreast_command(state, machine, words))


def _fault(layout, arguments):
    from lab.faults import inject

    if len(arguments) not in (1, 2):
        raise LabError(USAGE)
    inject(layout, *arguments)


def _down(layout, _arguments):
    from lab.down import down

    down(layout)


COMMANDS = {
    "up": _up,
    "status": _status,
    "exec": _exec,
    "on": _on,
    "abreast": _abreast,
    "fault": _fault,
    "down": _down,
}


def main(arguments):
    if len(arguments) < 2 or arguments[0] not in COMMANDS or arguments[1].startswith("-"):
        print(USAGE, file=sys.stderr)
        return 2
    try:
        COMMANDS[arguments[0]](Layout(arguments[1]), arguments[2:])
    except LabError as error:
        print(error, file=sys.stderr)
        return 1
    return 0
