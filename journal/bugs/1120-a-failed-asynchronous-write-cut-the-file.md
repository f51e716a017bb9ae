# Bug 1120: an asynchronous write that failed cut off other machines' bytes

Found by: reading what Linux does after a write that the second fix of [bug 980](980-an-append-by-a-flag-overwrote-data.md) refuses. It is older than that fix.

**How it showed.** One machine added to a file. On another, a write by AIO or `io_uring` beyond the end failed, and the added bytes were gone.

**Cause.** Linux takes back what such a write may have added, by truncating the file to the size that it last knew. Any failure does that: a full volume, or a bad buffer, for which the mount gets no write at all. Older kernels do it only with `O_DIRECT`.

**Fix.** A truncation of an open file to a size that Linux may hold is made if its caller is in `ftruncate`. Any other falls under that entry's rule: it has nothing to do if that is the true size, and is otherwise refused. Linux ignores the refusal.

**Cost.** A thread for such an `ftruncate`. And `io_uring`'s own truncation looks the same, so it is refused too if another machine has moved the end. Linux keeps no size while it truncates, so that one works only 50 ms and two tries later.

**Tests.** `test_an_asynchronous_write_that_fails_cuts_off_no_other_machines_bytes` in [test_mount_calls.py](../../tests/system/test_mount_calls.py) failed without the fix. The next one holds that a real truncation is still made.
