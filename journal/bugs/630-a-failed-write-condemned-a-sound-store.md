# Bug 630: a failed write condemned a sound store

Found by: outside testing.

**How it showed.** A lone primary's disk refused one large write, and its guest was killed within a second. The store then passed for damaged, though all that had been synced was sound.

**Cause.** After a failed append, ext4 on Linux 7.3 still calls those blocks delayed, and gives EIO for them until the next mount. Any read error was damage.

**Fix.** A block that can't be read, and that by FIEMAP has no place on the disk, reads as zeros.

The first guess was that the error came from cached pages, and that [the fix of bug 620](620-a-failed-sync-was-built-upon.md) would do. It only made the error show sooner, and `O_DIRECT` gives it too.
Not chosen: to take an unreadable frame for the torn end of the log. A bad sector under the last synced commit would then bring back an older state in silence.

**Test.** `test_a_write_that_failed_does_not_condemn_what_was_synced` in [test_bad_disks.py](../../tests/system/test_bad_disks.py).
