# Bug 674: a disk that was mounted late hid the volume

Found by: outside testing.

**How it showed.** The disk above a volume's folder was mounted after `abreast mount`. Programs then read the disk's stale files, their writes never reached the service, and the status said nothing.

**Cause.** A volume counted as mounted if the table of mounts had a line for its path. A hidden mount keeps its line.

**Fix.** [What is mounted](../../src/io/mount/mount_table.h) is now judged by the mount that the path leads to. `abreast mount` watches the table, and mounts a hidden volume again, over the disk that has come.
A program can still see the disk in the moment between the two, so the manual advises `RequiresMountsFor` too. The packaged unit can't say that itself, since it doesn't know the volumes.

**Test.** `test_a_disk_that_is_mounted_late_does_not_hide_the_volume` in [test_mount.py](../../tests/system/test_mount.py).
