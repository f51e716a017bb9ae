# Bug 990: once a mount has ended, `sendfile` served its cached pages

Found by: outside testing, of the fix of [bug 671](671-sendfile-read-a-stale-volume.md). It is older than that fix.

**How it showed.** After `abreast mount` was killed, `sendfile` on a file that had stayed open gave bytes that another machine had since overwritten, and a false end of file. `read` gave `ENOTCONN`.

**Cause.** The hook before each read ends with the process, and Linux keeps the pages.

**Fix.** The hook shares its fanotify group with [a small process](../../src/daemon/mount/read_denier.h), which has no `/dev/fuse` and none of the mount's memory. Once the mount has ended, that denies every read, and first those that the hook had taken and not answered, which would otherwise wait for ever.
It ends when the group's mark does, which is when the file system is unmounted and its last file is closed. The unit has `KillMode=process`, so that systemd leaves it alive.

To drop the pages instead wouldn't do: the old size would stay, and give a false end of file.

**Cost.** One idle process for each volume, and one for each ended mount that still covers a path or has a file open. A plain `read` of such a file now gives `EPERM` and not `ENOTCONN`, since Linux lets a group choose no other error. Whoever kills that process too has the bug back. The unit's part has not been tried under systemd itself.

**Tests.** `test_sendfile_fails_once_the_mount_has_ended` in [test_mount_calls.py](../../tests/system/test_mount_calls.py) failed before. The next one kills the mount while its hook holds events.
