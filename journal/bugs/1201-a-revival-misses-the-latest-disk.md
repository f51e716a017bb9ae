# Bugs 1201 and 1211: a revival misses the latest disk

**Found by** outside testing, at `ec15c365`.

**What happens.** `restore-record --revive` served a count of 10 and called it the latest, while a running machine had 210. Where there was no old disk, it said that no machine had a checkpoint.
And a spare advises `--revive` when both replicas are gone, though the command then finds nothing to revive (1211).

**Cause,** from reading. `take_census` knows only the record's machines, and spares that have introduced themselves.

**The fix.** A spare introduced itself only beside a whole pair. Now a machine with a checkpoint does so too while the service is down. The command prints whom it heard, and the time of the state that it chose.
A machine without a checkpoint no longer promises that `--revive` will serve one. The test is in [test_disks_without_record.py](../../tests/system/test_disks_without_record.py).
