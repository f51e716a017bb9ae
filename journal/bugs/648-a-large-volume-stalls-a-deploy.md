# Bug 648: a large volume stalled a deploy

**Found by** outside testing.

**How it showed.** With 1.5 GiB in a volume a deploy ran out of time, and the backup took over.

**Cause.** All files were copied twice, and sent to the backup, while clients waited.

**Fix.** Files' bytes lie in addresses that the runtime borrows from the window's far end. The host now leaves all of those in the image, as it does a stored memfd's, and the stream names each file's pieces in place of its bytes. The new runtime adopts them, and frees the rest.
The pages don't change, so neither the backup nor a disk is sent them. The records are of the hand-over format, so the runtime's interface is as it was.

A list of each file's pages for the host would have kept less garbage, but the host's list has 64 places.

A file that the server left mapped and writable was at first still copied, since its bytes lie in the server's own memory, and copied again when the new build mapped it.
Such a mapping now stays in the image as a stored memfd's does, if it has 1 MiB and its file has a name. With 100 MiB, on three crowded cores, one run each:

| the new build | stall before, in ms | now |
|---|---|---|
| maps it in the same way | 2,396 | 334 |
| leaves it alone | 2,098 | 479 |
| maps it read-only | 1,726 | 1,992 |

**What still takes time.** Each name is a few records. The last row is the new server's own `mmap`, which is a copy in any guest. Mappings beyond the 64 places are copied, and `abreast restart` copies all.

**Cost.** A runtime of 0.1.0 refuses these records, so a deploy back to it is rolled back if the files have 1 MiB. A kept mapping that the new build leaves alone counts as its memory, [until that runs short](1090-a-deploy-leaked-mapped-files.md).

**Tests.** `test_a_volumes_size_does_not_add_to_the_stall` and `KeptFiles`, in [test_deploy.py](../../tests/system/test_deploy.py).
