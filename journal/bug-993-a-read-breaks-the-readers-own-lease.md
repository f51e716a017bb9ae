# Bug 993: through a mount, a read breaks the reader's own write lease

Found by: outside testing, of the second fix of [bug 671](bug-671-sendfile-read-a-stale-volume.md), which caused it.

**How it shows.** A program takes a lease with `F_SETLEASE` and `F_WRLCK`. Its own read then sends it `SIGIO`, which ends it unless it has a handler.

**Cause.** Linux opens the file for each of fanotify's events, and any open breaks a write lease. Permission events can't be had without that open, and FUSE can't refuse a lease.

**Open.** Nothing has been tried. The fix of bug 671 is kept: that bug gave wrong answers in plain use, and a lease in a mount never excluded the server or another machine.

**Test.** `test_a_read_breaks_no_lease_of_the_readers_own` in [test_mount_calls.py](../tests/system/test_mount_calls.py) is expected to fail.
