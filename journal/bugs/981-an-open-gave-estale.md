# Bug 981: an open that may create its file gave `ESTALE`

Found by: outside testing.

**How it showed.** Two machines opened a file with `O_CREAT` again and again, while a third removed it. 65 of 388 opens failed with `ESTALE`, and none on a local disk.

**Cause.** An open is a lookup and then an open or a creation, a round trip apart. If the file had gone or come in between, the file server gave `ESTALE`, to have Linux look again. Linux does that only once.

**Fix.** Neither case needs a second look any more.

- A file that has just been looked up outlasts its removal by a mount for a second, as it already did a removal by the server. That is left out if it has over 16 KiB, the volume is nearly full, or the server watches it, since its room or its end would be missed.
- A creation that finds a file opens it, if its mode plainly lets the caller's user or group do so. The file server doesn't know the caller's other groups or capabilities, and so never counts on them.

**What is left.** Those exceptions still use up the one second look. So an open fails if it meets two of them within a few round trips, as root can where another user keeps making and removing the file. The call then has done nothing, and says so.

**Tests.** `test_an_open_that_may_create_outlasts_other_machines_removals` in [test_mount.py](../../tests/system/test_mount.py) failed in 2 runs of 2 without the fix. The next one holds that no user gets another's file that way.
