# Bug 992: a gathered write passed the limit on a file's size, and a later write was dropped

Found by: outside testing, of the second fix of [bug 672](672-a-gathered-append-was-torn.md).

**How it showed.** With `RLIMIT_FSIZE` at 500, a `writev` of 1,000 bytes returned 500 and wrote them all. With the limit raised, the thread's next write was confirmed, but never made.

**Cause.** The mount gathered more than Linux had let through, and took the next write at that offset for the rest.

**Fix.** It gathers only what the caller's limit allows. And a request passes for the rest only if it has the very bytes that were written.

**Test.** `test_a_limit_on_a_files_size_cuts_many_pieces_short_and_drops_no_later_write` in [test_mount_calls.py](../../tests/system/test_mount_calls.py).
