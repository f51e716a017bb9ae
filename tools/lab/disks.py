"""The machines' disks, seen from outside: their images, and the `abreast-disk` that serves each.

A machine that is on has ext4, on a loop device, on a FUSE file, on DIR/MACHINE.disk. mounts.py
stacks those up, and disk.cc says what the control file is. With `--disk plain`, DIR/MACHINE.disk is
a folder, with nothing between it and the machine: it has no faults, and never loses a write.
"""

import contextlib
import fcntl
import os
import shutil
import signal
import struct
import time
from collections.abc import Callable, Iterable

from lab import LabError, processes
from lab.layout import Layout
from lab.state import State

PROGRAM = "abreast-disk"
BLOCK_BYTES, DISK_BYTES = 4096, 128 << 30
SLOW_SYNC_MS = 300
POWERED_BYTE, ALIVE_BYTE = 0, 1
FLUSH_DELAY_US, WRITES_FAIL_FROM, UNREADABLE = range(3)
SETTING_BYTES = 20
JOURNAL_ENDS_BY = 33 << 20
FLOCK = struct.Struct("hhqqi4x")
# Nothing is written in advance, and all metadata lies at the start. So an image is made in a few
# milliseconds, and is only as long as what it has held.
FORMAT = (
    f"mkfs.ext4 -qF -b {BLOCK_BYTES} -N 32768 -m 0 -G 1024 -J size=16 -O sparse_super2,^resize_inode "
    "-E lazy_itable_init,lazy_journal_init,nodiscard,packed_meta_blocks,num_backup_sb=0"
)


def install(state: State) -> None:
    """Gives each machine an empty disk."""
    layout = state.layout
    first, *others = map(layout.disk, state.hosts)
    make_empty(state, first)
    for image in others:
        _delete(image)
        processes.run(["cp", "--recursive", "--sparse=always", first, image])
    for machine in state.hosts:
        os.mkdir(layout.state_folder(machine))
    delay_syncs(state, state.hosts)


def _delete(disk: str) -> None:
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(disk) if os.path.isdir(disk) else os.remove(disk)


def make_empty(state: State, image: str) -> None:
    _delete(image)
    if state.plain_disks:
        os.mkdir(image)
        return
    with open(image, "wb") as file:
        file.truncate(DISK_BYTES)
        processes.run([*FORMAT.split(), image])
        # The formatter clears the end of a disk, which reads as zeros anyway.
        file.truncate(_end_of_data(file.fileno(), before=DISK_BYTES // 2))


def _end_of_data(file: int, before: int) -> int:
    end = 0
    with contextlib.suppress(OSError):
        while (start := os.lseek(file, end, os.SEEK_DATA)) < before:
            end = os.lseek(file, start, os.SEEK_HOLE)
    return end


def delay_syncs(state: State, machines: Iterable[str], further_ms: float = 0) -> None:
    """From now on each of their syncs takes this much longer than `--disk-sync` says."""
    _set(state.layout, machines, FLUSH_DELAY_US, round((state.disk_sync_ms + further_ms) * 1000))


def fail_writes(layout: Layout, machines: Iterable[str], failing: bool = True) -> None:
    """The journal is spared. So a sync fails, but ext4 stays writable, and takes the pages for clean."""
    _set(layout, machines, WRITES_FAIL_FROM, JOURNAL_ENDS_BY if failing else 0)


def fail_reads(layout: Layout, machine: str, blocks: Iterable[int]) -> None:
    """From now on just those blocks can't be read."""
    for index, block in enumerate([*blocks, 0]):
        _set(layout, [machine], UNREADABLE + index, block * BLOCK_BYTES)


def _set(layout: Layout, machines: Iterable[str], setting: int, value: int) -> None:
    for machine in machines:
        control = os.open(layout.disk_control(machine), os.O_WRONLY | os.O_CREAT, 0o600)
        os.pwrite(control, f"{value:<{SETTING_BYTES}}".encode(), setting * SETTING_BYTES)
        os.close(control)


def _holder(layout: Layout, machine: str, byte: int) -> int:
    """The pid of a process that has locked that byte of the control file, or 0."""
    try:
        with open(layout.disk_control(machine), "rb") as control:
            asked = FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, byte, 1, 0)
            kind, *_, pid = FLOCK.unpack(fcntl.fcntl(control, fcntl.F_GETLK, asked))
    except FileNotFoundError:
        return 0
    return 0 if kind == fcntl.F_UNLCK else int(pid)


def has_power(layout: Layout, machine: str) -> bool:
    return bool(_holder(layout, machine, POWERED_BYTE))


def _signal(layout: Layout, machines: Iterable[str], byte: int, *numbers: int) -> bool:
    """Signals whoever holds that byte for these machines, and says whether anyone does."""
    holders = [pid for machine in machines if (pid := _holder(layout, machine, byte))]
    for pid in holders:
        with contextlib.suppress(ProcessLookupError):
            for number in numbers:
                os.kill(pid, number)
    return bool(holders)


def _repeat(step: Callable[[], bool], timeout_s: float) -> bool:
    """Repeats a step for as long as it is true, and says whether that ended in time."""
    deadline = time.monotonic() + timeout_s
    while step():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.002)
    return True


def hold(layout: Layout, machines: list[str]) -> None:
    """Their disks finish nothing more. Follow it with `let_go` or `cut_power`."""
    _signal(layout, machines, POWERED_BYTE, signal.SIGSTOP)


def let_go(layout: Layout, machines: list[str]) -> None:
    _signal(layout, machines, POWERED_BYTE, signal.SIGCONT)


def cut_power(layout: Layout, machines: list[str]) -> None:
    """Returns once nothing more can reach their images."""
    if not _repeat(lambda: _signal(layout, machines, POWERED_BYTE, signal.SIGUSR1, signal.SIGCONT), 60):
        raise LabError("A disk is still writing, a minute after it lost power.")


def remove(layout: Layout, machines: list[str]) -> None:
    """For machines whose processes have ended. Each disk's own process then ends by itself."""
    if not _repeat(lambda: _signal(layout, machines, ALIVE_BYTE, signal.SIGCONT), 10):
        _repeat(lambda: _signal(layout, machines, ALIVE_BYTE, signal.SIGKILL), 60)
    for name in os.listdir(layout.folder) if os.path.isdir(layout.folder) else []:
        machine = name.removesuffix(".disk")
        if machine != name and os.path.exists(layout.disk_control(machine)):
            _delete(layout.disk(machine))
