# A large file is compared block by block, as the server reads it

Replaced in part by [the fix of bug 39b](bugs/39b-large-files-pass-for-equal.md): every block is now tagged as the file is opened.

**The problem.** An open disk file above 4 MiB was known by its size, time and beginning. A test swapped in a copy that differed at 6 MiB,
and after a failover the server read `ab` from one copy and then `yz` from the other.

| option | why not |
|---|---|
| Digest it all at `open` | The guest does nothing else meanwhile, so a file of gigabytes would count as a hang, on both machines. |
| Digest it all in the background | A file that is opened, sent and closed would be gone before its digest was ready, and a huge one would be read for nothing. |
| Refuse large files | A JVM's own modules are one. |
| **Tag each block of 64 KiB when it is first read** | Chosen. The cost follows what the server reads, once on each machine. |

The tags are in the image, so a checkpoint hands the primary's to the backup, which compares its own. They are Poly1305 under a key that exists only in
the image, since nobody outside sees a tag. Its bound for 64 KiB is 8 × 4,096 / 2^106. By itself it took 0.78 s for a GiB, on a busy machine. A call that maps a whole file pays that at once.

A machine that did not do the reading checks 16 blocks at each checkpoint or read. To check them all before its first read would stall a joiner for as long
as the first option does. The price is in [the guide](../docs/guests.md#files): until it has caught up, only the blocks that it reads again are sure to be checked.
