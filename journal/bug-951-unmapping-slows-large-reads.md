# Bug 951: tracking by unmapping slows large reads

Found by: outside testing, of the fix of [bug 71](bug-71-comparing-a-large-image-drops-each-backup.md).

**How it showed.** With `tracking = "compare"` and no storage, a request that only reads 512 MiB took 487 ms, against 16 before. Those are medians of 12, in one lab each.

**Cause.** That fix finds touched pages by unmapping them, so a read faults too.

**Not fixed.** One attempt failed, which left pages mapped while no checkpoint was wanted. The fix of bug 71 is kept, since that bug cost a copy. There is no test.
