"""What a lab remembers between commands, in DIR/lab.json."""

import contextlib
import fcntl
import json
import os

from lab import LabError
from lab.layout import MEMBERS
from lab.processes import is_alive


class Node:
    """A machine, an etcd member or a delay line. Processes are as in processes.py."""

    def __init__(
        self, command, environment=None, process=None, silent=False, frozen=(), dying=(), booting=False
    ):
        self.command = command
        self.environment = environment or {}
        self.process = process  # None while it is killed
        self.silent = silent  # from a kill until it has booted again
        self.frozen = list(frozen)  # the processes that `pause` stopped
        self.dying = list(dying)  # killed processes, which the next boot must outwait
        self.booting = booting  # from `restart` until what ran there before has ended, and volumes are mounted

    def is_running(self):
        return not self.silent and not self.frozen and is_alive(self.process)


class State:
    def __init__(self, layout, mode, machines, directory, **saved):
        self.layout = layout
        self.mode = mode
        self.machines = machines  # those that run a guest
        self.keepers = saved.get("keepers", [])
        self.directory = directory  # where `up` was run, which a guest's arguments may rely on
        self.nodes = {name: Node(**fields) for name, fields in saved.get("nodes", {}).items()}
        self.services = saved.get("services", {})  # a fleet's addresses, by name
        self.cuts = saved.get("cuts", [])  # [from, to] pairs of the switch's ports
        self.muted = saved.get("muted", [])  # machines whose ARP alone reaches the clients
        self.frozen_guests = saved.get("frozen_guests", [])
        self.killed_guests = saved.get("killed_guests", [])
        self.throttles = saved.get("throttles", {})  # the daemons of `slow`, by machine
        self.crowds = saved.get("crowds", {})  # those of `crowd`
        self.stopping = saved.get("stopping", [])  # processes that live until `stop all` is over
        self.plain_disks = saved.get("plain_disks", False)
        self.disk_sync_ms = saved.get("disk_sync_ms", 0)
        self.cores = saved.get("cores", {})  # of each machine and of "clients", with --machine-cores

    def pinned(self, node, command):
        """Whatever is no machine runs on the clients' cores."""
        cores = self.cores.get(node, self.cores.get("clients"))
        return ["taskset", "--cpu-list", ",".join(map(str, cores)), *command] if cores else command

    @property
    def hosts(self) -> list[str]:
        """All that run `abreast`, and have a disk."""
        return [*self.machines, *self.keepers]

    @property
    def members(self):
        return [member for member in MEMBERS if member in self.nodes]

    @staticmethod
    def read(layout):
        try:
            with open(layout.file("lab.json")) as file:
                return State(layout, **json.load(file))
        except (FileNotFoundError, NotADirectoryError):
            raise LabError(f"No lab is up in {layout.folder}.") from None

    @staticmethod
    @contextlib.contextmanager
    def edit(layout):
        """Gives the state to one editor at a time, and saves it. Readers need no lock."""
        with locked(layout.folder):
            state = State.read(layout)
            try:
                yield state
            finally:
                state.save()

    def save(self):
        fields = {name: value for name, value in vars(self).items() if name != "layout"}
        path = self.layout.file("lab.json")
        with open(path + ".new", "w") as file:
            json.dump(fields, file, default=vars, indent=1)
        os.replace(path + ".new", path)


@contextlib.contextmanager
def locked(path):
    """Holds a folder's lock. Without a folder there is nothing to guard."""
    if not os.path.isdir(path):
        yield
        return
    folder = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_EX)
        yield
    finally:
        os.close(folder)
