# Bug 672: a gathered append was torn

Found by: outside testing.

**How it showed.** Two machines appended lines of 712 bytes, each by one `writev` of 80 pieces. Under a tenth of the lines were whole.

**Cause.** With direct I/O each piece takes a whole page of a FUSE request, and the mount allowed 64. Linux sent the rest as further requests, and another machine's came between.

**First fix.** A request has 256 pages, the most that libfuse allows. The mount splits one only if it has more bytes than a call takes.

**What was left.** A `writev` may have 1,024 pieces. Nothing in a request says that more of the same write follows.

| option | |
|---|---|
| After each append, the file server keeps other writers out until the mount has seen the call end. | Not built. Every append of 256 bytes or more would take a second round trip, and the server would wait for a mount that stuck in between. |
| Raise `fs.fuse.max_pages_limit`, which is 256. | Not tried. It is a setting of the whole machine, exists only from Linux 6.13, and needs a later libfuse than Debian 12's. |
| Appends go through the page cache of a mount that has `sync`. Each call then ends with an `fsync`, at which the mount sends all that it has gathered. | Built, and worse. None of 100 lines was torn. But Linux caches the bytes at the offset that it has guessed, so a `sendfile` beside two appenders got 63 wrong pages of 593, against 0 of 600. Shared mappings of such a file were no longer refused, either. |
| **The mount reads the caller's arguments.** | Chosen, once [bug 980](980-an-append-by-a-flag-overwrote-data.md) needed that anyway. |

**Second fix.** At the first request of a `writev` of over 96 pieces, the mount copies all of them from the caller's memory, and makes one call. It answers the later requests by itself. So a failure still leaves nothing written, and nothing is confirmed before it is safe.

**Cost.** A thread for each such call. It is also quicker by up to seven round trips.

The same now holds for a write by AIO that is the only one of its `io_submit`.

**What is left.** A write by `io_uring` doesn't show its arguments, as that entry explains, and nothing says which write of a batch of AIO's a request belongs to. The only way that needs neither is the third above, which was built and failed. That entry's refusal doesn't help: a first part looks like a whole append, and has been written by the time the second comes.

**Tests.** In [test_mount_calls.py](../../tests/system/test_mount_calls.py), those that name this bug. The append of 1,024 pieces and that by AIO failed before. What is left is [a stated limit](../the-mounts-contract.md).
