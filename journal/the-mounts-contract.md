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
