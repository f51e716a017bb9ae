# Bug 671: sendfile read a stale volume

Found by: outside testing.

**How it showed.** On a file that stayed open in a mount, `sendfile` gave bytes that another machine had overwritten long before, and missed appended ones. nginx went on serving "allowed" for a blocked card.

**Cause.** The mount asks for direct I/O, and took that to mean that Linux caches nothing. But `sendfile`, `splice`, `copy_file_range` and private mappings read the page cache and the last known size, and send the mount no request.

| option | |
|---|---|
| Fail each read that would fill the cache. | It breaks programs and private mappings in a volume, and a read at a stale end of file would still give nothing, unasked. |
| Drop the pages after each such read. | A mapping would fault at nearly every touch. |
| Have a write wait until every mount has dropped its pages. | It is exact, but the server would wait for a stuck mount, which it must never do. |
| Tell Linux to drop them, by `fuse_lowlevel_notify_inval_inode`. | That call can wait for a read that the same process must answer, while it holds `/dev/fuse` open. Killed then, the process could never end. |
| **Have Linux ask for the file's status every 50 ms.** | Chosen. Linux then takes the new size, and drops the pages if that or the time has changed. |

**Fix.** [`CacheWatch`](../src/daemon/mount/cache_watch.h) does that for each open file of which Linux has cached a page. Any program's own `stat` now does the same at once.
Its calls wait out any outage. Had they timed out as others do, an idle program would have lost its files and locks.

**Cost.** While such a file is open, an idle service with storage keeps taking checkpoints.

**Open.** Such a read can still be behind by 50 ms, and a round trip for each cached file. It stays behind through an outage, if the writer keeps both size and time, as the server's stores through a mapping do until `msync`, or if the file was empty and nothing has looked at it since.
No exact fix is possible on FUSE, by this argument. Such a read asks the mount nothing, so only the mount can make it fresh, and only before it begins. If the mount is stopped or cut off, the write must then wait for that mount, which is promised never to happen, or return while the pages are still there.
Nor can the read be refused: one at the stale end of a file sends no request at all. Linux does ask for each `splice` if the reader has opened the file with `O_DIRECT`, but a file system can't set that flag.
Patches for Linux that make `splice` obey direct I/O exist, but the test machine's kernel lacks them.

**Tests.** In [test_mount_calls.py](../tests/system/test_mount_calls.py), `test_every_read_sees_every_kind_of_write` passes, and `test_sendfile_sees_a_write_at_once` is expected to fail.
