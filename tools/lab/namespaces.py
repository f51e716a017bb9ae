"""Working inside a node's network namespace."""

import contextlib
import os

from lab import LabError, processes


def run_in(layout, node, command, text=""):
    """Runs a tool on a node. Quicker than `ip netns exec`, but /sys stays the caller's."""
    return processes.run(["nsenter", f"--net={layout.namespace_path(node)}", *command], text)


@contextlib.contextmanager
def entered(layout, node):
    """Moves this thread to a node for a while. Sockets made there stay there."""
    import ctypes

    libc = ctypes.CDLL(None, use_errno=True)

    def enter(file):
        if libc.setns(file.fileno(), 0) != 0:
            raise LabError(f"Cannot enter {file.name}: {os.strerror(ctypes.get_errno())}.")

    with open("/proc/thread-self/ns/net") as home, open(layout.namespace_path(node)) as away:
        enter(away)
        try:
            yield
        finally:
            enter(home)
