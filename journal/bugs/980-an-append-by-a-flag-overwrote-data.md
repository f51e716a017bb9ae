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

**Fix.** [`Caller`](../../src/daemon/mount/caller.h) does that for each write. If the caller has yet to fall asleep, a thread waits for that, and the loop goes on.

**Cost.** A `pwrite` of 4 KiB without storage took 1.3 and 0.6 ms, against 1.05 and 0.6 before, in alternating runs on crowded cores. The mount's unit has `CAP_SYS_PTRACE`, with which it can read any program's memory. With `CAP_SYS_ADMIN` and `CAP_DAC_OVERRIDE` it could already become root.

## The second fix: calls that don't show their flags

That left `io_uring` and AIO. This entry argued that nothing could be done but to refuse all such writes. A reviewer showed that this left out AIO, and that only a few writes are in doubt.

**AIO.** `io_submit` sleeps until the mount answers, so its requests stand still in its memory, and `Caller` reads them. Nothing says which of a batch Linux has come to, so it believes only flags that all of the batch's writes share.

**The rule for the rest.** A ring's entry may be used again as soon as it has been submitted. But an append is always at a size that Linux has held, and it differs from a plain write only if that isn't the true size. So *a call that isn't seen is made only where all its meanings come to the same.*
[`KnownSizes`](../../src/protocol/mount/known_sizes.h) keeps each size that Linux may hold. The file server makes an unseen write at one of them only if that is the true end. Otherwise the mount has Linux learn the size, and gives `EAGAIN`.
The rule also covers a mount that may not read `/proc`, callers outside its process namespace, and [bug 1120](1120-a-failed-asynchronous-write-cut-the-file.md).

| option | |
|---|---|
| Compare the offset only with the size that Linux has when the request comes. | Any `stat` on that machine can change it after the write has taken its offset. |
| Set Linux's size by `FUSE_NOTIFY_STORE`. | Not built. It can only raise the size, and must lock a page for that, which can wait for the mount itself. |
| Read the ring's entries. | Not built. An entry that has been used again looks like any other. |

A reviewer found a hole. With `O_DIRECT`, `io_uring` writes in the submitter's own thread, and makes a linked write on that thread's way out of whatever call it is in. A `write` to a pipe was then believed, and the append overwrote. So a plain write with `O_DIRECT` at a known end is believed only if its caller's buffer has its bytes, which costs a thread. A `splice`, a program of 32 bits and a later part of a long write can't show that, and fall under the rule. `io_uring` repeats such a refused append by itself, so it lands at the true end. `test_nor_is_one_taken_for_the_call_that_it_interrupts` failed before.

**Cost.** A sound write by `io_uring` is refused once if it is just at a former end of a file that another machine or the server has since grown or cut. So is an update of the record that another has just appended, even after `fstat`. An append by `RWF_APPEND` can be refused again and again beside a busy appender. Each is loud, and loses nothing.
Each write by AIO costs a thread. A state with the runtime of `94e9f9b8` ignores the condition, and keeps the bug for `io_uring` until it [takes the new runtime](../../docs/upgrading.md#taking-the-new-runtime).

Four programs on two machines then appended by every kind of call, among writes that failed, through a switchover and the kill of a guest. The file had just the confirmed records: 3,139 without storage, and 647 with it. In the first run 151 of 1,739 appends by `io_uring` were refused.

**Left as it is.** On a file with `O_APPEND`, an unseen write goes to the end even with `RWF_NOAPPEND`. To refuse there would fail each plain append beside another machine's.

## Locks

The tester of the first fix found that a lock that counts from `SEEK_END` went by the last known size too. The mount now reads each `fcntl` lock from its caller's memory, which costs a thread, and asks for the true size if it counts from the end. Linux still gives `EINVAL` by itself if the old size puts the start below 0. For `FIONREAD`, see [bug 671](671-sendfile-read-a-stale-volume.md).

**Tests.** In [test_mount_calls.py](../../tests/system/test_mount_calls.py), `test_a_calls_own_flag_decides_whether_it_appends` and `test_a_lock_that_counts_from_the_end_counts_from_the_true_one` failed without their fixes. So did `test_so_does_that_of_a_call_by_aio` and the two of appends by `io_uring`. `test_io_uring_is_refused_nothing_where_no_end_is_in_doubt` holds the rule to its bounds.

## The runtime of 0.1.0

It ignores the condition, so the mount now refuses each write that would have carried one, with `EOPNOTSUPP`. `EAGAIN` would have programs try for ever. The mount has to learn which runtime it speaks to:

| option | |
|---|---|
| The file server says what it can do, in its reply to the hello. | That of `b5dafe61` heeds the condition and says nothing, so its sound writes would be refused. |
| Probe with a conditional write beyond the largest size, which the old one fails in another way. | It would show in the status as a call of the server's that was refused. |
| **The replica says so in the tunnel.** | Chosen. It knows the runtime by its interface, and a mount sends nothing before a primary has spoken. An earlier mount ignores the message. |

`test_with_the_runtime_of_0_1_0_it_is_refused_at_any_end_and_other_writes_work` has a patch make the host take its runtime for the old one.
