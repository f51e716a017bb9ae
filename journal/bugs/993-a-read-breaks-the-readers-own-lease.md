# Bug 993: through a mount, a read breaks the reader's own write lease

Found by: outside testing, of the second fix of [bug 671](671-sendfile-read-a-stale-volume.md), which caused it.

**How it shows.** A program takes a lease with `F_SETLEASE` and `F_WRLCK`. Its own read then sends it `SIGIO`, which ends it unless it has a handler.

**Cause.** Linux opens the file for each of fanotify's events, and any open breaks a write lease. Permission events can't be had without that open, and FUSE can't refuse a lease.

| option | |
|---|---|
| Have Linux open the event's file with `O_PATH`, which breaks no lease. | Tried. `fanotify_init` gives `EINVAL`. |
| Have it use `O_NONBLOCK`. | Not tried. That ends the wait but not the signal, and Linux then denies the read. |
| Refuse write leases, as NFS does. Linux grants none on a file that another has open, so the hook also takes `FAN_OPEN_PERM`, and keeps that event's file open until the program's is released. | Built, and worse. `F_SETLEASE` gave `EAGAIN`, as meant. But FUSE's release comes after `close` has returned, so unmounting a bind mount just after a `close` gave `EBUSY` 91 times of 100, against 0. And each `open` queued at the hook: 53 ms beside 64 callers of `sendfile`, against 18. |
| The same, but hold the file through a private copy of the mount. | Not built. It would end the `EBUSY`, add two round trips to each `open`, and still only refuse the lease. |

**Open.** The fix of bug 671 is kept: that bug gave wrong answers in plain use, and a lease in a mount never excluded the server or another machine.

**Test.** `test_a_read_breaks_no_lease_of_the_readers_own` in [test_mount_calls.py](../../tests/system/test_mount_calls.py) is expected to fail.
