# Bug 811: two machines without storage give up the last disk

Found by: a review of the fix of [bug 624](624-a-takeover-struck-the-only-disk.md).

**How it shows.** Only one of three machines has storage, and it fails. The other two pair, and strike its disk. The status then says that storage is off, and a power cut loses the state.

**Cause.** A pair in which neither replica has storage passes for an operator's wish to turn it off.

**Fix.** Such a pair strikes the last disk only if its machine is one of the two, or was asked to stop. Otherwise output waits. If the pair only waited, it would wait for ever, since that machine comes back as a spare. So the primary exchanges its backup for the spare once that is warm, as it does for a disk that was struck.

**Cost.** Answers wait until a machine with storage is back. Without a warm spare, an operator must then stop the backup, as the status says.

**Tests.** `ButNotWhenASpareWithoutStorageReplacesTheMachineThatHadIt` in disk_roll_test.cc, and `test_nor_does_a_spare_without_storage_give_that_disk_up` in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
