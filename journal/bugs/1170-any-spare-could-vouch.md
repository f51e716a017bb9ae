# Bug 1170: any spare's word ended the wait for the pair's own

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

Found by: outside testing, of the fix of [bug 1100](1100-etcd-had-forgotten-the-spare-too.md).

**How it showed.** As that bug, but the spare that had the later state had replaced another. After the power cut the earlier one booted, and an old disk served: a client had been told 411, and the next got 362.

**Cause.** The kept records said that the pair had a warm spare, but not which. A backup doesn't know whom it feeds.

| option | |
|---|---|
| The spare tells its name | Not built. It takes a new message, on a channel that only a deploy reads. |
| Go by the last version of the record that each spare read | Not built. Both may have run after the snapshot, and each read would have to be synced. |
| **Number the feeds** | Built as `24a03ada`, where its test passes 6 times of 6. The simulator has not run on it, so it is not in the product. The offer has room for it, and an earlier release passes over it. |

**That design.** A spare would keep the epoch and number of the last feed that it was given, and a backup those of the last that kept a spare warm. Only a spare that has had that feed, or a later one of that epoch, ends the wait. `abreast restore-record` has the same mistake, and needs the same rule.

Each machine would write its kept record once more for each feed.

**Test.** `test_nor_does_an_earlier_spare_vouch_for_its_successor`, in [test_late_disks.py](../../tests/system/test_late_disks.py), is expected to fail.
