"""A lab as a context manager, for the tests, the benchmarks and the demo."""

import contextlib
import json
import os
import subprocess
import time
from pathlib import Path
from typing import Any

from lab import LabError, ServiceAtFault, margins, processes
from lab.layout import ROOT, Layout
from lab.namespaces import entered
from lab.state import State
from lab.status import is_paired, lab_status

RUN = os.path.join(ROOT, "run")


def flags(options):
    """{"link_rtt": 2, "verify": True, "set": ["a", "b"]} as command-line words."""
    words = []
    for name, given in options.items():
        for value in given if isinstance(given, list) else [given]:
            if value is not None and value is not False:
                words += ["--" + name.replace("_", "-"), *([] if value is True else [str(value)])]
    return words


class Lab:
    """Up inside `with`, and down after it. Keywords are the options of `./run lab up`."""

    def __init__(self, folder, guest=(), **options):
        self.layout = Layout(folder)
        self.guest = list(guest)
        self.options = options
        self.faults = []  # (Unix time in ms, words) of each, from just before it acted

    def __enter__(self):
        self.command("up", *flags(self.options), *(["--", *self.guest] if self.guest else []))
        return self

    def __exit__(self, *_):
        self.command("down")

    def command(self, name, *arguments):
        """Runs `./run lab NAME` as a user would, and returns its output."""
        words = [RUN, "lab", name, self.layout.folder, *arguments]
        result = subprocess.run(words, capture_output=True, text=True)
        if result.returncode:
            raise LabError(f"`lab {' '.join([name, *arguments])}` failed: {result.stderr.strip()}")
        return result.stdout

    def fault(self, words):
        """Injects or undoes a fault, such as "kill primary" or "heal"."""
        self.faults.append((time.time() * 1000, words))
        self.command("fault", *words.split())

    def state(self):
        return State.read(self.layout)

    def status(self):
        return lab_status(self.state())

    def wait_for(self, what, condition, timeout_s=10):
        """Returns the first status that meets `condition`."""
        began = time.monotonic()
        while not condition(status := self.status()):
            if time.monotonic() > began + timeout_s:
                raise ServiceAtFault(
                    f"Waited {timeout_s:.0f} s in vain for {what}. The status is {status}"
                )
            time.sleep(0.05)
        margins.note(self.layout.folder, f"the wait for {what}, in s", time.monotonic() - began, timeout_s)
        return status

    def wait_protected(self, timeout_s=10):
        return self.wait_for("protection", lambda status: status["protected"], timeout_s)

    def wait_paired(self, timeout_s: float = 10) -> Any:
        """Waits for a backup that is in step, though the third seat may be away."""
        return self.wait_for("a backup in step", is_paired, timeout_s)

    def wait_warm(self, timeout_s=10):
        """Waits until the pair is protected, and has a warm spare."""
        return self.wait_for(
            "a warm spare", lambda now: now["protected"] and now["spare"] == "warm", timeout_s
        )

    def wait_new_epoch(self, before, timeout_s=10):
        """Waits until a primary serves in a later epoch than that of the status `before`."""
        return self.wait_for(
            "a new epoch", lambda now: now["serving"] and now["epoch"] > before["epoch"], timeout_s
        )

    def kill(self, role):
        """Kills "primary" or "backup", and returns the status once the survivor serves."""
        before = self.status()
        self.fault(f"kill {role}")
        return self.wait_new_epoch(before)

    def restart(self, timeout_s=10):
        """Undoes every kill, and returns the status once the pair is protected."""
        self.fault("restart")
        return self.wait_protected(timeout_s)

    def checkpoint(self, overwrite=True):
        """Forces a checkpoint, and returns once the backup has confirmed it."""
        self.output_of(self.wait_protected()["primary"], "checkpoint", *(["--overwrite"] if overwrite else []))

    def switch_over(self, role="primary"):
        """Runs `abreast switchover` on the machine with that role, and returns its report."""
        machine = self.wait_protected()[role]
        self.faults.append((time.time() * 1000, "switchover"))
        return self.report(machine, "switchover")

    def deploy(self, command, *options, on="primary", typed=""):
        """Runs `abreast deploy` to its end, which may be a failure."""
        words = [RUN, "lab", "abreast", self.layout.folder, on, "deploy", *options, "--", *map(str, command)]
        return subprocess.run(words, capture_output=True, text=True, input=typed)

    def stop_service(self, machine: str = "a") -> str:
        """Runs `abreast stop`, and returns its output once every machine is off, so that `restart` boots each.

        The command itself returns when they no longer answer, which is a moment sooner.
        """
        state = self.state()
        said: str = self.output_of(machine, "stop", "--yes")
        processes.wait_until_gone([state.nodes[name].process for name in state.hosts])
        return said

    def stop(self, machine):
        """Ends a machine's processes but leaves its network up, for use with `run_on`."""
        processes.exterminate([], [self.layout.namespace_path(machine)])

    def log(self, node):
        """All that a node has said so far."""
        path = Path(self.layout.log(node))
        return path.read_text(errors="replace") if path.exists() else ""

    def inside(self, node="clients"):
        """A context in which new sockets belong to that node."""
        return entered(self.layout, node)

    def abreast(self, machine, command, *options, wrapper=()):
        """Runs one of an operator's commands on a machine, to its end."""
        program, file = self.state().nodes[machine].command[0], self.layout.configuration(machine)
        return self.run_on(machine, [*wrapper, program, command, file, *options])

    def output_of(self, machine, command, *options):
        """The same for one that must succeed."""
        result = self.abreast(machine, command, *options)
        if result.returncode:
            raise LabError(f"`abreast {command}` failed: {result.stderr.strip()}")
        return result.stdout

    def report(self, machine, command):
        return json.loads(self.output_of(machine, command, "--json"))

    def run_on(self, node, command, timeout_s=60):
        """Runs a command on any node, "clients" and "switch" included, to its end."""
        words = self.layout.on(node, command)
        return subprocess.run(words, capture_output=True, text=True, timeout=timeout_s)

    def state_folder(self, machine):
        """The state folder of a machine that is on, as a path that works here until it ends."""
        return self._seen_from(self.state().nodes[machine].process[0], machine)

    def _seen_from(self, pid, machine):
        return Path(f"/proc/{pid}/root{self.layout.state_folder(machine)}")

    @contextlib.contextmanager
    def disk(self, machine):
        """The same for the length of a block, whether the machine is on or off."""
        words = self.layout.on(machine, ["sh", "-c", "echo; read nothing"])
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as visitor:
            if not visitor.stdout.readline():
                raise LabError(f"Cannot reach the disk of {machine}.")
            yield self._seen_from(visitor.pid, machine)
            self.run_on(machine, ["sync", "--file-system", self.layout.state_folder(machine)])
