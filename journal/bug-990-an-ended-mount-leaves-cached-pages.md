# Bug 990: once a mount has ended, `sendfile` serves its cached pages

Found by: outside testing, of the fix of [bug 671](bug-671-sendfile-read-a-stale-volume.md). It is older than that fix.

**How it shows.** After `abreast mount` was killed, `sendfile` on a file that had stayed open gave bytes that another machine had since overwritten, and a false end of file. `read` gave `ENOTCONN`.

**Cause.** The hook before each read ends with the process, and Linux keeps the pages.

**Open, and untried.** A small child could outlive the mount and go on reading the hook's events, since Linux denies a read whose event's file can't be opened. systemd would have to leave that child alive.

**Test.** `test_sendfile_fails_once_the_mount_has_ended` in [test_mount_calls.py](../tests/system/test_mount_calls.py) is expected to fail.
