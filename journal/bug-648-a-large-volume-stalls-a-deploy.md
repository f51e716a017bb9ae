# Bug 648: a large volume stalled a deploy

**Found by** outside testing.

**How it showed.** With 1.5 GiB in a volume a deploy ran out of time, and the backup took over.

**Cause.** All files were copied twice, and sent to the backup, while clients waited.

**Fix.** Files' bytes lie in addresses that the runtime borrows from the window's far end. The host now leaves all of those in the image, as it does a stored memfd's, and the stream names each file's pieces in place of its bytes. The new runtime adopts them, and frees the rest.
The pages don't change, so neither the backup nor a disk is sent them. The records are of the hand-over format, so the runtime's interface is as it was.

A list of each file's pages for the host would have kept less garbage, but the host's list has 64 places.

**What still takes time.** Each name is a few records. A file that the server leaves mapped and writable as it ends is copied, since its bytes lie in the server's own memory. `abreast restart` copies all.

**Cost.** A runtime of 0.1.0 refuses these records, so a deploy back to it is rolled back if the files have 1 MiB.

**Test.** `test_a_volumes_size_does_not_add_to_the_stall` and `KeptFiles`, in [test_deploy.py](../tests/system/test_deploy.py).
