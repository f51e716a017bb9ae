# The mount's contract

**The problem.** Bugs [671](bugs/671-sendfile-read-a-stale-volume.md) and [672](bugs/672-a-gathered-append-was-torn.md) were held against "as on a local disk", which no mount promised or can keep. After two fixes each, four things were left. This entry says why they are limits, so that it can be refuted.

**The contract** is in [the manual](../docs/mount.md#the-contract). A call that reaches the mount whole is exact. What Linux answers from its own cache is close-to-open, as on NFS. A write that Linux cuts up unseen is several writes.

## The argument

It rests on two premises.

1. **No writer waits for another machine's mount.** Above all the server doesn't, or one stopped program on a spare would stall every client, which P3 forbids. To wait only until a lease has run out doesn't help: that is still a stall, and a mount that is stopped can't drop its machine's cache when its lease ends.
2. **The mount is FUSE on a stock kernel,** and puts nothing into the programs that use it.

A reader on machine B can give an answer that depends on a write on machine A only if, between the two, A's write has waited for B, or B's read has waited for the service. The first premise rules out the one. So a read is exact only if Linux stops it and tells the mount *before it has decided the answer*.

| what is left | Linux decides it from | and asks first |
|---|---|---|
| A load from a private mapping | the page table | nothing: no system call is made |
| `FIONREAD` | `i_size` | nothing: it is answered above the file system, with no event of fanotify's |
| The count of `copy_file_range` | `i_size` | fanotify, but only after it has cut the count |

For the last, the mount could still deny a call whose count it then finds short. That was built, and [failed a sound `cp`](bugs/671-sendfile-read-a-stale-volume.md#the-second-fix-a-hook-before-each-read) in up to 15 runs of 20.
It could claim that every file is endless, so that no count is cut. But `fstat` reports the same `i_size`, so the mount would have to raise it again after each one, and a call in between is as before. `FIONREAD` would be wrong always.
It could refuse private mappings, and so every program and library in a volume. Linux itself leaves it unspecified whether they see later writes.

**A write by `io_uring` whose pieces lie in over 256 pages** comes as several requests. The first is the same, byte for byte, as a whole write of 256 pieces, and Linux sends the second only after the first is answered, unless the file has `O_DIRECT`. The mount must answer without knowing which it is.

| it could | but then |
|---|---|
| Apply it, and keep other writers out until it knows | the server waits for a mount, against the first premise |
| Answer at once, and apply it later | a whole write is confirmed before it is safe, which can lose data |
| Refuse it | it refuses a whole write too. A request doesn't show its pieces, so that is any write of 256 bytes or more by `io_uring` |
| Read the ring | an entry may be used again as soon as it is submitted |
| Go through the page cache | it was built, and [gave readers wrong pages](bugs/672-a-gathered-append-was-torn.md) |

POSIX promises nothing of such a write, NFS tears any append, and a lock makes it whole.

## What is not a limit

- [Bug 993](bugs/993-a-read-breaks-the-readers-own-lease.md), since the read hook causes it. The hook stays: without it `sendfile` would be stale for 50 ms, and all through an outage.
- Linux 6.13 has `fs.fuse.max_pages_limit`, and with 2,048 or more no write of up to 252 KiB would be cut. It is a setting of the whole machine, and Debian 12's libfuse can't use it. So the limit is that of the kernels and the library that are supported.

**Tests.** In [test_mount_calls.py](../tests/system/test_mount_calls.py): `test_every_call_sees_a_write_that_returned_before_its_open` for the second half, `test_so_is_one_by_io_uring_under_a_lock` and `test_a_longer_one_has_each_byte_appended_once` for the third, and the rest for the first.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### What holds

| about | what holds |
|---|---|
| safety | A result is released by the same rules as an answer to a client. So what a program has read is never taken back, and what it has written is as safe as the service's state when the call returns. |
| failovers | Open files and locks carry on, and each call is applied once. A call waits about as long as a client does. |
| permissions | Owners and modes hold for every user. A file of `guest.user`'s belongs to that user on every machine, whatever the user's number there. Other users need the same numbers everywhere. |
| locks | POSIX, OFD and `flock` locks exclude the server's and other machines'. |
| a lost machine | A machine that is dead, paused or cut off loses its locks within a second, which for a replica counts from when it is put out. All files that its programs had open in the service's volumes then give `EIO`. A machine without locks keeps its open files for 30 s. |
| an outage | Calls wait for 5 s, and then give `EIO`, as do the files that were open. A call that changes something may then have been applied, or not. Until the service is back, further calls fail after 1 s. |
| a stuck mount | Neither the server nor another machine waits for a stuck mount, except for the locks that it holds. |
| a fresh start | After `create --discard-state`, a revival, [`abreast restart`](../docs/storage.md#starting-the-server-anew) or [a deploy](../docs/operating.md#deploying-a-new-build), open files give `EIO`, and a working folder below the volume's own gives `ESTALE`. |
| card data | It crosses the network in TLS, to the replicas' link ports, with the link's certificates. No client can reach the file server. |

### Where it differs from a local disk

| | |
|---|---|
| shared mappings | `mmap` gives `ENODEV`. So `sqlite3` says "disk I/O error" of a database in WAL mode: use a rollback journal. |
| long calls | A read or write of up to 252 KiB is atomic. A longer one is several. So is a `readv`, or a write by `io_uring` or in a batch of AIO's, whose pieces lie in over 256 pages, counted for each piece apart. |
| private mappings | They see a write by the server or another machine after any `open` or read of the file, and otherwise 50 ms late, and a round trip more for each such open file. They miss one that keeps the file's size and time. Use `read`. |
| the last known size | Linux takes the end of the file from the last `open`, `stat`, `lseek` to the end or `sendfile` on this machine for `copy_file_range` and `FIONREAD`. Call `fstat` before those, and before a lock that counts back from the end, which may give `EINVAL`. |
| `io_uring` | The mount can't see its flags, nor those of a batch of AIO's in which they differ. So a write at, or a truncation to, a place where this machine has known the file to end gives `EAGAIN` if another machine or the server has moved that end. It has then done nothing: try again. A file that is open with `O_APPEND` is spared that, and each such write goes to its end, even with `RWF_NOAPPEND`. While a state has [the runtime of 0.2.0 or earlier](../docs/upgrading.md#taking-the-new-runtime), any other such write gives `EOPNOTSUPP`, whether or not the end has moved, and the mount's log says why. |
| `O_APPEND`, `RWF_APPEND` | The bytes always go to the end. But if another machine or the server has just appended, the position after the write is too low. |
| `flock` and OFD locks | A lock that is given up by closing the file is released a round trip after `close` has returned. |
| waiting for a lock | A deadlock is not detected. `F_GETLK` gives the holder as process 0. |
| a name that keeps changing | `open` can give `ESTALE` if other machines make or remove that file twice while it runs, and the file is large, watched by the server or another user's, or the volume is nearly full. Try again. |
| a moved folder | A program that is in a folder when the server or another machine moves it stays there. But its `getcwd` and `..` may not follow. |
| `inotify` | It tells a program only of this machine's own programs. `tail -f` knows that, and polls. [The server is told of all](../docs/files.md#watching). |
| not supported | Extended attributes, named pipes, devices, connecting to the server's Unix sockets, `RENAME_EXCHANGE`, punching holes and set-user-ID programs. Locks on folders hold only on their own machine. So do leases, and any read breaks a write lease, even its holder's. |
| speed | Each call takes a round trip through both replicas, and each part of a path takes two. So copy in large blocks. With 0.1.0 and no storage, beside the main load on one machine, 1 GiB took 20 to 27 s to write and 9 s to read, and a `stat` 1.4 ms. The load's p99 rose from 0.5 ms to between 4.5 and 11 during the write (`./run bench volume`). With storage each round trip also waits for the disks, so a mount is many times slower. |

`abreast mount` needs fanotify's permission events, and reads its callers' system calls in `/proc`, which `kernel.yama.ptrace_scope = 3` forbids. Its log says so if it lacks either. Without the first, `sendfile` and `splice` lag as private mappings do. Without the second, every call is like one by `io_uring`.

While it is in use, each machine's mount counts as one of `service.max_connections`, and has up to 65,536 open files.

### The disk's folder

The mount covers the folder that the volume was filled from. Root finds the disk's folder under `/run/abreast-disk`, as in `/run/abreast-disk/srv/cards`. Put there what the next `create` should start from.

**The mount hides no file that was written there while the volume was not mounted:** between the fill and the mount, or between a boot and the mount. If it finds any, its log names them, the status says so, and the volume's path gives "Transport endpoint is not connected" on that machine. Other volumes work.
Move those files out of `/run/abreast-disk`, restart `abreast mount`, and copy what the server needs into the volume. A machine that did not see a new volume being filled, such as one that was down, counts from its mount's last start. The mount keeps these times in `/var/lib/abreast-mount`.

**Nor does it serve a volume while a program can still write to the disk's folder:** one that has a file there open or mapped for writing, or has a folder there open or as its working folder, as a shell may.
The log names each such process. Stop it, and restart `abreast mount`, which then names the files that have changed meanwhile.

If a disk is mounted on or above a volume later, `abreast mount` covers that too. So that no program sees the disk meanwhile, add `RequiresMountsFor=` with the volume's path to `[Unit]`, by `systemctl edit abreast-mount`.

When `abreast mount` ends, the path stays covered, and gives "Transport endpoint is not connected". A read of a file that stays open gives `EPERM`. A small process, `abreast deny-reads`, stays to see to that until the path is unmounted: without it, `sendfile` would give what was cached. So a unit of your own needs `KillMode=process`. Start `abreast mount` again, or `umount` the path, perhaps twice, to have the disk's folder back.
Restart `abreast mount` after [changing the volumes](../docs/guests.md#changing-the-volumes-and-logs), or adding a service to [a fleet](../docs/fleet.md). A fleet's machine mounts the volumes of every service, so no two services may name the same path.
