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

**First fix.** [`CacheWatch`](../../src/daemon/mount/cache_watch.h) does that for each open file of which Linux has cached a page. Any program's own `stat` now does the same at once.
Its calls wait out any outage. Had they timed out as others do, an idle program would have lost its files and locks.

**Cost.** While such a file is open, an idle service with storage keeps taking checkpoints.

That left such a read 50 ms behind. It stayed behind through an outage, if the writer kept both size and time, or if the file was empty. This entry then argued that FUSE allows no exact fix, since the read asks the mount nothing. A reviewer refuted that.

## The second fix: a hook before each read

| option | |
|---|---|
| A write waits briefly for the mounts to drop their pages. | Not built, since it can't be exact. A mount that is stopped outlasts any brief wait, and its machine then serves the old pages. A size can't be dropped at all, so each append of the server's would wait a round trip for any machine that merely has the file open, as `tail -f` does. And a store through a mapping is no call that could wait. |
| **The reader waits, by fanotify's `FAN_ACCESS_PERM`.** | Chosen. No writer waits for anybody, and a stuck mount holds up only its own machine's readers, as it does for `read`. |

[`ReadHook`](../../src/daemon/mount/read_hook.h) is asked before every kind of read. Linux opens the file for each event, and that drops its pages. The hook then has Linux learn the size. If that can't be had, the file is said to be endless, so that the read reaches the mount and gives `EIO`.

**What failed.** At first the hook asked for the size before a plain `read` too. That made two round trips of each, and `cp` never reached the end of a file that the server appended to at every checkpoint: `Settlement` timed out after 60 s. Now the hook [looks at the reader's call](980-an-append-by-a-flag-overwrote-data.md).

**Cost.** Each `sendfile` or `splice` takes two round trips, keeps nothing that was read ahead, and is one of at most eight at a time on its volume and machine. A plain `read` has three more requests that never leave the machine.
These are medians of 300 calls of 4 KiB in ms, in two alternating runs each on crowded cores:

| | storage | before | after |
|---|---|---|---|
| `sendfile` | none | under 0.01 | 4.5, 1.3 |
| | default | under 0.01 | 31, 26 |
| `pread` | none | 1.1, 0.6 | 2.4, 0.7 |
| | default | 14, 11 | 14, 9 |

**No further fix is possible on FUSE.** Three things use Linux's cache with no request and no event before them. So only the writer could wait, which the table rules out.

- `copy_file_range` cuts its count down to the last known size before the event. The bytes that it copies are exact, and so is its next call, but it can give 0 once too early.
  The event still comes, so it was tried to deny such a call when the true size shows its 0 to be false. That was worse. `cp` ends each copy within a volume with just that call, and failed with `EPERM` for a file that another machine was appending to: in 1, 2 and 15 runs of 20, with an append every 500, 50 and 5 ms. Without the denial all 60 succeeded.
- `FIONREAD` has no event at all.
- A private mapping lags as before. Linux's manual leaves it unspecified whether such a mapping sees later writes.

**Tests.** In [test_mount_calls.py](../../tests/system/test_mount_calls.py), those that name this bug. All four of the hook's failed without it. What is left is [a stated limit](../the-mounts-contract.md).
