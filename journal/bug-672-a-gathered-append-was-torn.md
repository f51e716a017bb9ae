# Bug 672: a gathered append was torn

Found by: outside testing.

**How it showed.** Two machines appended lines of 712 bytes, each by one `writev` of 80 pieces. Under a tenth of the lines were whole.

**Cause.** With direct I/O each piece takes a whole page of a FUSE request, and the mount allowed 64. Linux sent the rest as further requests, and another machine's came between.

**Fix.** A request has 256 pages, the most that libfuse allows. The mount splits one only if it has more bytes than a call takes.

**Open.** A `writev` may have 1,024 pieces. Nothing in a request says that more of the same write follows, so the mount can neither hold it back nor refuse it.
Writes through the page cache would gather the pieces, but there Linux ends a request at a page that is only partly known, which would tear ordinary short appends too. That was judged by reasoning, and not built, as were these:

| option | |
|---|---|
| After each append, the file server keeps other writers out until the mount has seen the call end, by the inode's lock. | Every append of 256 bytes or more would take a second round trip, and the server would wait for a mount that stuck in between. |
| The mount reads the caller's arguments in `/proc`. | It would need `CAP_SYS_PTRACE`, and would miss `io_uring`. |
| Raise `fs.fuse.max_pages_limit`, which is 256. | The one to try. It is a setting of the whole machine, exists only from Linux 6.13, and needs a later libfuse than Debian 12's. |

**Tests.** In [test_mount_calls.py](../tests/system/test_mount_calls.py), the append of 256 pieces passes, and that of 1,024 is expected to fail.
