# Bug 980: an append by `RWF_APPEND` overwrote another machine's

Found by: outside testing.

**How it showed.** With no fault, programs on two machines took turns to append to one file by `pwritev2` with `RWF_APPEND`. All 20 calls succeeded, and the file had 10 records.

**Cause.** Linux takes the offset from the size that it last knew. FUSE's request has the flags of the open file, but not those of the call. So it is the same, byte for byte, as that of a `pwrite` at that offset.
The opposite flag had the same mistake: a write with `RWF_NOAPPEND` to a file with `O_APPEND` went to the end.

| option | |
|---|---|
| Keep every machine's size right before a write returns. | The writer would wait for other mounts, and two appends at once would still collide. |
| Refuse a write at the last known end, if the file has grown since. | That would fail sound programs too, which write apart from each other in one file. |
| **Read the caller's system call in `/proc/TID/syscall`.** | Chosen. The caller sleeps until the mount answers, so its arguments stand still. |

**Fix.** [`Caller`](../src/daemon/mount/caller.h) does that for each write. If the caller has yet to fall asleep, a thread waits for that, and the loop goes on.

**Cost.** A `pwrite` of 4 KiB without storage took 1.3 and 0.6 ms, against 1.05 and 0.6 before, in alternating runs on crowded cores. The mount's unit has `CAP_SYS_PTRACE`, with which it can read any program's memory. With `CAP_SYS_ADMIN` and `CAP_DAC_OVERRIDE` it could already become root.

**Open.** A call by `io_uring` or AIO keeps its flags in the kernel. A ring's entry may be used again as soon as it has been submitted, so nothing outside the kernel need still hold them. Two calls that need different results then look the same to the mount, and no fix is possible but to refuse both.

The same tester found that a lock that counts from `SEEK_END` went by the last known size too. The mount now reads each `fcntl` lock from its caller's memory, which costs a thread, and asks for the true size if it counts from the end. Linux still gives `EINVAL` by itself if the old size puts the start below 0. For `FIONREAD`, see [bug 671](bug-671-sendfile-read-a-stale-volume.md).

**Tests.** In [test_mount_calls.py](../tests/system/test_mount_calls.py), `test_a_calls_own_flag_decides_whether_it_appends` and `test_a_lock_that_counts_from_the_end_counts_from_the_true_one` failed without their fixes. `test_so_does_that_of_an_asynchronous_call` is expected to fail.
