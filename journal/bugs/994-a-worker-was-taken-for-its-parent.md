# Bug 994: a worker of `io_uring` was taken for its parent

Found by: outside testing, of the fix of [bug 980](980-an-append-by-a-flag-overwrote-data.md).

**How it showed.** A write at offset 0 by `io_uring` was appended, if its submitter was appending to another file just then. A `splice` gave a false end of file, if the submitter was in a `read`.

**Cause.** A worker inherits its parent's registers, so `/proc` shows that parent's call for all of the worker's life.

**Fix.** A worker's instruction pointer is 0, and such a thread's call now counts as unknown. `io_uring` may also write in the submitter's own thread, on its way out of another call. So a call's flag is believed only if its bytes are the request's, where it has at most 256 KiB. That second case comes from reasoning, and has no test.

**Test.** `test_a_worker_of_io_uring_is_not_taken_for_its_parent` in [test_mount_calls.py](../../tests/system/test_mount_calls.py).
