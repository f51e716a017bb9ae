# Large files with one size, time and beginning pass for equal

**How it showed.** It was read in the code, and then shown: after a failover the server read, from an unequal copy, blocks that it had not read
before. A backup also looked for small open files only at its first cut.

**The cause.** Above 4 MiB a file was known by its size, its time, its beginning and the blocks that had been read, since digesting it whole would
hold the guest up.

**The fix.** `open` now tags every block before it returns. It does so [in steps](../src/guest/threads/long_call.h), between which batches and
checkpoints go on. The tags are in the image, and a machine holds each block to its tag as it reads, so one that takes over need not read the whole
file first. Each machine remembers its own tags, so the next `open` of the same file only copies them. For that to stay quick, blocks grow with the file
up to 1 MiB. Holes are not read. A file that another program rewrites in place is tagged anew, in the background, once it has been still for a second.

A file that takes the path of an open one with the same signature is now another file, to whoever opens it afresh. And a backup opens new files at each cut.

**The cost.** The first `open` of a large file on a machine reads all of it, and its thread waits one batch for each 512 KiB beyond 8 MiB. A tester's nginx, which has one thread, answered nobody
for 1.6 s at the first request for a cached file of 1.5 GiB, and again after a `chmod` of it, and after a failover to a machine that had joined since. A backup that
joined later may take longer over that than the primary, which costs a checkpoint. An open large file that is replaced by an equal one is copied into the image.

**The test.** `LargeFile.ACopyThatDiffersOnlyInWhatWasNotReadIsNotRead`, `ACopyThatDiffersIsAnotherFileToWhoeverOpensItAfresh` and
`OneThatWasRewrittenIsKnownWhollyAgain`; `Files.ABackupKeepsOpenAFileThatWasOpenedAfterItsFirstCut`.

Found by: outside testing.
