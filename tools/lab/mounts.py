"""A machine's own mounts: a namespace that has its disk, and lasts while any of its processes does.

Nothing is mounted anywhere else. So when a machine's last process ends, however it ends, the kernel
unmounts the disk and frees the loop device, and `abreast-disk` ends too.
"""

import contextlib
import ctypes
import errno
import fcntl
import os
import struct
import sys
import time

from lab import LabError, disks, processes
from lab.layout import Layout
from lab.state import State, locked

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
MS_RDONLY, MS_NOATIME, MS_BIND, MS_REC, MS_SLAVE, MNT_DETACH = 1, 1 << 10, 1 << 12, 1 << 14, 1 << 19, 2
LOOP_CTL_GET_FREE, LOOP_CONFIGURE, LO_FLAGS_AUTOCLEAR = 0x4C82, 0x4C0A, 4
BLKRASET, READ_AHEAD_SECTORS = 0x1262, 16384
LOOP_CONFIG = struct.Struct("II52xI240x")  # the file, the size of a block, and flags
# With an asynchronous commit a sync is one flush of the disk, and not two. What is not synced stays
# in memory for as long as Linux lets it. Removed files give their room back to the host.
EXT4_OPTIONS = (
    "data=writeback,journal_async_commit,commit=600,discard,noinit_itable,"
    "no_prefetch_block_bitmaps,mb_optimize_scan=0,errors=remount-ro"
)
PATIENCE_S = 60

_libc = ctypes.CDLL(None, use_errno=True)


def _call(function: str, *arguments: str | int | None) -> None:
    words = [os.fsencode(each) if isinstance(each, str) else each for each in arguments]
    if getattr(_libc, function)(*words) != 0:
        raise OSError(ctypes.get_errno(), f"{function}: {os.strerror(ctypes.get_errno())}")


def _join(path: str, kind: int) -> None:
    with open(path, "rb") as namespace:
        _call("setns", namespace.fileno(), kind)


def join_network(layout: Layout, node: str) -> None:
    _join(layout.namespace_path(node), CLONE_NEWNET)


def enter_machine(state: State, machine: str) -> None:
    """Moves this process, which has one thread, to the machine's network and mounts for good.

    If no process has those mounts, they are made afresh. The working folder is left undefined.
    """
    layout, node = state.layout, state.nodes[machine]
    deadline = time.monotonic() + PATIENCE_S
    with locked(layout.state_folder(machine)):
        while not _share_mounts(layout, machine, [node.process]):
            if not disks.has_power(layout, machine):
                _make_mounts(layout, machine, state.plain_disks)
                return
            others = processes.in_namespaces([layout.namespace_path(machine)])
            if _share_mounts(layout, machine, [each for each in others if each not in node.dying]):
                return
            if time.monotonic() > deadline:
                raise LabError(f"The disk of {machine} is still being unmounted.")
            time.sleep(0.005)


def _share_mounts(layout: Layout, machine: str, candidates: list[list[int]]) -> bool:
    for pid, _ in filter(processes.is_alive, candidates):
        with contextlib.suppress(OSError):  # It has just ended.
            disk = os.stat(f"/proc/{pid}/root{layout.state_folder(machine)}")
            if disk.st_dev != os.stat(layout.scratch).st_dev or os.path.samestat(disk, os.stat(layout.disk(machine))):
                join_network(layout, machine)
                _join(f"/proc/{pid}/ns/mnt", CLONE_NEWNS)
                return True
    return False


def _make_mounts(layout: Layout, machine: str, is_plain: bool) -> None:
    folder, control = layout.state_folder(machine), layout.disk_control(machine)
    with open("/proc/self/ns/mnt", "rb") as home:
        _call("unshare", CLONE_NEWNS)
        _call("mount", "", "/", None, MS_REC | MS_SLAVE, None)
        if not is_plain:
            with open("/dev/fuse", "r+b", buffering=0) as fuse:
                options = f"fd={fuse.fileno()},rootmode=100600,user_id=0,group_id=0"
                _call("mount", disks.PROGRAM, control, "fuse", 0, options)
                _start_disk(layout, machine, fuse.fileno(), home.fileno())
    join_network(layout, machine)
    _call("umount2", "/sys", MNT_DETACH)
    _call("mount", layout.namespace(machine), "/sys", "sysfs", 0, None)
    try:
        if is_plain:
            _call("mount", layout.disk(machine), folder, None, MS_BIND, None)
        else:
            _mount_disk(control, folder)
    except OSError as error:
        print(f"--- the disk of {machine} can't be mounted, so it has none: {error} ---", file=sys.stderr)
        _call("mount", "none", folder, "tmpfs", MS_RDONLY, "mode=755")


def _start_disk(layout: Layout, machine: str, fuse: int, home: int) -> None:
    """It is no child of the machine's, and stays out of the mounts, which it must outlive."""
    program = os.path.join(layout.scratch, disks.PROGRAM)
    command = [program, layout.disk(machine), layout.disk_control(machine), str(disks.DISK_BYTES)]
    if child := os.fork():
        os.waitpid(child, 0)
        return
    try:
        _call("setns", home, CLONE_NEWNS)

        def serve() -> None:
            processes.go_first()
            os.execv(program, command)

        processes.start_daemon(serve, layout.log(machine), source=fuse)
    finally:
        os._exit(0)


def _mount_disk(served: str, folder: str) -> None:
    try:
        file = os.open(served, os.O_RDWR)
    finally:
        _call("umount2", served, MNT_DETACH)
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, file)
        device = _attach_loop(file, stack)
        _call("mount", device, folder, "ext4", MS_NOATIME, EXT4_OPTIONS)


def _attach_loop(file: int, stack: contextlib.ExitStack) -> str:
    """`losetup` would first look at every other lab's device. This one is held by `stack`."""
    settings = LOOP_CONFIG.pack(file, disks.BLOCK_BYTES, LO_FLAGS_AUTOCLEAR)
    control = stack.enter_context(open("/dev/loop-control", "rb"))
    while True:
        path = f"/dev/loop{fcntl.ioctl(control, LOOP_CTL_GET_FREE)}"
        try:
            with contextlib.ExitStack() as attempt:
                device = attempt.enter_context(open(path, "r+b", buffering=0))
                fcntl.ioctl(device, LOOP_CONFIGURE, settings)
                fcntl.ioctl(device, BLKRASET, READ_AHEAD_SECTORS)
                stack.push(attempt.pop_all())
            return path
        except OSError as error:
            if error.errno not in (errno.EBUSY, errno.ENXIO):  # Another lab took it first.
                raise
