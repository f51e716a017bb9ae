# The lab's disks

Storage can be tested only on a disk that forgets. The lab's machines shared the host's file system, so `kill` lost nothing: a program that never synced would have passed every test.
The lab also had to make a sync slow, at any moment and from outside the product, and to leave nothing behind on a host that runs dozens of labs at once.

## The options

| | loses | can be slow | |
|---|---|---|---|
| ext4 on a loop device, and `EXT4_IOC_SHUTDOWN` | what is in the page cache | no | A direct write reaches the image at once, so a missing flush after one would go unseen. The image is safe to replace only after the unmount, which waits for a large guest to end. Not built, but timed. |
| The same under `dm-delay`, `nbd` or `ublk` | | yes | The kernel that we test on has none of them. |
| Delaying `fsync` by ptrace or seccomp | | partly | It misses `O_DSYNC` and io_uring, and changes how the product runs. Not built. |
| A FUSE file system with a cache of its own | what we say | yes | We would have to invent what a crash does to renames and folders. Not built. |
| **ext4 on a loop device, on one FUSE file** | the page cache, and the drive's cache | yes | Linux's own ext4 decides what a crash does. Our part is a drive of under 300 lines. |

The last was chosen. One signal cuts the drive's power, and from then on nothing can reach the image, however long the machine's processes take to end.

## What it costs

One writer, 2,000 writes of 16 KiB with `fdatasync` after each, and then 512 MiB with a sync for every 4. Three runs on an idle 32-core EPYC VM, at `790df09` of the branch `lab-disk-trials`.

| | append: p50, p99 ms | overwrite: p50, p99 ms | bulk, MiB/s |
|---|---|---|---|
| The host's own ext4 | 0.31–0.34, 0.42–0.49 | 0.12–0.20, 0.20–0.30 | 1,780–1,920 |
| A plain loop device | 0.75–0.79, 1.16–1.32 | 0.26–0.30, 0.44–0.46 | 930–1,030 |
| **With our drive** | 0.66–0.77, 0.97–1.12 | 0.37–0.40, 0.57–0.60 | 520–590 |
| The drive polls for 150 µs before it sleeps | 1.15–1.41, 1.46–2.05 | 0.32–0.51, 0.51–1.23 | 420–540 |
| ext4 with `nodioread_nolock` | 0.69–0.78, 0.97–1.13 | 0.36–0.40, 0.52–0.65 | 490–620 |

We first blamed FUSE for the difference from the host. That was wrong: a plain loop device is as slow for appends, presumably since both file systems must commit their journals.
Polling made appends slower, and the mount option gained nothing, so both were dropped. A try with FUSE's own write-back cache did not mount, and was not pursued.
The drive could skip the host's sync, since the host keeps its power. That would flatter every benchmark, so it doesn't.

## Details that mattered

- **Discards are put off.** The first drive punched each hole in the image as it was asked to. When a compaction removed 5 GiB, syncs waited behind that, and the main load's p99 was 500 ms, where it has [since been 45 to 54](auditing-power-cuts.md#at-the-main-load).
  With 2 GiB removed on a busy host, the longest sync took 620 ms. Freeing 1 MiB every 2 ms made that 74 (one run each).
- **One flush for a sync.** A loop device has no FUA, so ext4's usual commit flushes twice, and `--disk-sync` would count double. `journal_async_commit` flushes once. It needs `data=writeback`.
- **The disk stops before the network.** Silencing a machine takes some milliseconds. A sync that ended meanwhile would save an answer that had left too early, and hide that bug.
- **Only the machine mounts its disk.** Every new mount namespace copies the host's mounts, so a mount on the host would be pinned by other labs. As it is, the kernel unmounts the disk and frees the loop device when the machine's last process ends, even after a crash. The drive stays outside that namespace, since it must serve the unmount.
- **A drive without power swallows writes,** and does not fail them. The kernel logs each error to its console, which may be a slow serial port.
- **The image is only as long as its last used block.** It is 16 MiB when new, so a copy or a search that knows nothing of holes does not read 128 GiB.

## What it found

Two things that `abreast` keeps were never synced: the last record that a machine has seen, and its copies of the server's program and libraries.
A real power cut within about 30 s would have lost them. Both are now synced, on threads that nothing waits for.

## `crowd`

A lab's machine has no cores of its own, so each thread stands for one. `SIGSTOP` stops a whole process, heartbeats and all, and the parent is told of it. A crowded host does neither.
So a daemon holds single threads by `PTRACE_INTERRUPT`. It leaves a process alone for its first 0.3 s, in which `abreast` itself traces a new guest.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Disks

A machine's disk is the file `DIR/MACHINE.disk`: an ext4 of 128 GiB, which takes from the file system of `DIR` only what it holds.
It may be copied or put back while the machine is off. The machine mounts it as its state folder, in place of `/var/lib/abreast`, and nothing outside the machine sees that mount.
All its other files are the host's. Each boot begins with fresh mounts.

[`abreast-disk`](../tools/lab/disk.cc) stands between the loop device and the file, so labs need FUSE and loop devices. Like a drive, it has a small cache that a power cut loses, so even a direct write
is safe only once it is synced. Each sync also syncs the file on the host. On a quiet host an append and its sync took 0.7 to 0.8 ms, [about twice the host's own](the-labs-disks.md). If the host's file system is full, the disk fails. A machine whose disk can't be mounted boots with an empty, read-only folder.

With `--disk plain`, `DIR/MACHINE.disk` is a folder on the file system of `DIR`, and a sync is the host's own. `kill` then drops nothing, and `--disk-sync`, `slow-disk` and `fail-disk` are refused.

The arbiter's members keep their data in `DIR/etcd-data`, and lose none of it.
