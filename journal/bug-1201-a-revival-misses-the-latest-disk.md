# Bugs 1201 and 1211: a revival misses the latest disk

**Found by** outside testing, at `ec15c365`.

**What happens.** `restore-record --revive` served a count of 10 and called it the latest, while a running machine had 210. Where there was no old disk, it said that no machine had a checkpoint.
And a spare advises `--revive` when both replicas are gone, though the command then finds nothing to revive (1211).

**Cause,** from reading. `take_census` knows only the record's machines, and spares that have introduced themselves.

**Open.** The fix is to ask every seat, so it comes with keepers.
