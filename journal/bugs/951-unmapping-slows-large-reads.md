# Bug 951: tracking by unmapping slows large reads

Found by: outside testing, of the fix of [bug 71](71-comparing-a-large-image-drops-each-backup.md).

**How it showed.** With `tracking = "compare"` and no storage, a request that only reads 512 MiB took 487 ms, against 16 before. Those are medians of 12, in one lab each.

**Cause.** That fix finds touched pages by unmapping them, so a read faults too.

**Not fixed.** One attempt failed, which left pages mapped while no checkpoint was wanted. The fix of bug 71 is kept, since that bug cost a copy.
Such a kernel has no way to leave a page readable and still hear of every write to it, as that entry's table shows. So a page that was read either faults again, or is compared in each pause, which is bug 71. No answer is wrong.

**Test.** `test_memory_that_is_only_read_faults_only_once` in [test_missed_writes.py](../../tests/system/test_missed_writes.py) is expected to fail: reading 4,096 pages again took 4,357 faults.
