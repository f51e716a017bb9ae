# Bug 378: a record that is lost as a disk is struck holds output

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

Found by: the simulator, in 1 of about 100,000 fresh seeds.

**How it shows.** The primary asks etcd to strike its backup's slow disk, and etcd is emptied 3 ms later. Output is then held for over 1 s.

**Cause,** by the trace and by reading. Output can't do without that disk until the primary knows that the record has dropped it, and a swap whose outcome is unknown silences the primary. Neither can be settled until the record is restored.

**A wrong proof.** We had held that no fix keeps both promises, since the backup may have taken over before etcd forgot, and the slow disk may still be listed. A reviewer refuted it: the backup's lease shows the first, and the primary can wait for both disks.

**Fix.** Once etcd is known to be empty, a swap that only strikes a disk no longer silences the primary. It releases what both disks have synced, so either record may be restored. `abreast restore-record` already refuses if a disk that doesn't count has the latest checkpoint.
A rollback at that moment is [bug 1022](1022-a-rollback-during-a-strike-was-never-repaired.md).

**What is left.** If only one disk counts already, output still waits until the record is restored. That is a second fault, and so outside P3.
The same release would work there if the other disk is sound. It was not built, since it would bring back [bug 211](211-a-disk-that-has-lost-its-last-writes-can-serve.md#a-sole-disk): the primary may have strayed to an empty etcd while the true one lists a single disk, and a recovery from that would take no notice of the other.
The fix has that risk too, but only if etcd strays within the milliseconds of the swap.

**Tests.** `APairOutlastsTheLossOfItsRecordWhileADiskIsStruck` in [scripted_test.cc](../../tests/sim/scripted_test.cc), whose two scripts fail without the fix. The first script of this bug had drifted to what is left, and is now that of `AndWhileOnlyOneDiskCounts`, which is expected to fail.
