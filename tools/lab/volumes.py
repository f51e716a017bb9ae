"""Does for a machine what abreast-mount.service does: mounts its volumes before its replica starts."""

import glob
import os
import select
import socket

from lab.layout import Layout
from lab.machines import SERVICES_FOLDER


def _may_have_volumes(layout: Layout, machine: str) -> bool:
    for path in [layout.configuration(machine), *glob.glob(f"{glob.escape(layout.file(SERVICES_FOLDER))}/*")]:
        if os.path.isfile(path):
            with open(path, "rb") as file:
                if b"volumes" in file.read():
                    return True
    return False


def mount(layout: Layout, machine: str, environment: dict[str, str]) -> None:
    """Call it on the machine. The mount is a child of this process, and so is paused and killed with it."""
    if not _may_have_volumes(layout, machine):
        return
    command = [os.path.join(layout.scratch, "abreast"), "mount", layout.configuration(machine)]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as notices:
        notices.bind("")
        address = "@" + notices.getsockname()[1:].decode()
        child = os.posix_spawn(command[0], command, environment | {"NOTIFY_SOCKET": address})
        with open(os.pidfd_open(child), "rb") as ending:
            select.select([notices, ending], [], [])
