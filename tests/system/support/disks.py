"""Ways in which a machine's disk fails while the machine runs."""

import contextlib
import fcntl
import os
import struct
import subprocess

from lab import disks

FIBMAP = 1


def first_block(path):
    with open(path, "rb") as file:
        return struct.unpack("I", fcntl.ioctl(file, FIBMAP, bytes(4)))[0]


def break_disk(lab, machine):
    """What ext4 does after an error: its files can be read, but every write and sync fails."""
    lab.run_on(machine, ["mount", "-o", "remount,abort", lab.layout.state_folder(machine)]).check_returncode()


@contextlib.contextmanager
def hung_disk(lab, machine):
    disks.hold(lab.layout, [machine])
    try:
        yield
    finally:
        disks.let_go(lab.layout, [machine])


@contextlib.contextmanager
def failing_writes(lab, machine):
    """Meanwhile its drive fails each flush, and each write that its cache has no room for."""
    subprocess.run(["chattr", "+i", lab.layout.disk(machine)], check=True)
    try:
        yield
    finally:
        subprocess.run(["chattr", "-i", lab.layout.disk(machine)], check=True)


@contextlib.contextmanager
def thin_disk(pool, pool_mib):
    """Gives the image of an ext4 that is larger than its pool, so that its syncs fail once that is full."""
    os.mkdir(pool)
    mount = ["unshare", "-m", "sh", "-ec", f"mount -t tmpfs -o size={pool_mib}m none {pool}; echo; cat"]
    with subprocess.Popen(mount, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout.readline()
        image = f"/proc/{holder.pid}/root{pool}/disk"
        options = "-qF -b 4096 -N 256 -J size=4 -E nodiscard,packed_meta_blocks,lazy_itable_init=0".split()
        subprocess.run(["mkfs.ext4", *options, image, f"{pool_mib + 24}M"], check=True, capture_output=True)
        subprocess.run(["fallocate", "--length", "5M", image], check=True)  # the metadata has its room
        yield image
