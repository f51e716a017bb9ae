# Bug 1100: an old disk served, since etcd had forgotten the spare too

Found by: outside testing, of the fix of [bug 960](960-only-a-late-spare-knew-of-a-later-state.md).

**How it showed.** As that bug, but etcd's snapshot was from before the spare had started. A client had been told 189, and the next got 147, with no operator, in 3 of 3 runs.

**Cause.** A recovery awaited only the spares whose notices stood in etcd, which is the very thing that had gone back.

**Fix.** If etcd lacks the disk's last 0.75 s, and either replica's kept record says that the pair had a warm spare, a recovery waits until a machine that the record doesn't name has looked at its disk and answered.

**Cost.** Hardly any: a warm spare was awaited in that case already, wherever etcd knew it.

**Test.** `test_and_for_a_spare_that_etcds_snapshot_knows_nothing_of`, in [test_late_disks.py](../../tests/system/test_late_disks.py). The simulator runs the code, and would show a service that doesn't return. It can't show the loss, since its kept records never fail to be written.
