# Large files with one size, time and beginning passed for equal

**How it showed.** It was read in the code, and then shown: after a failover the server read, from an unequal copy, blocks that it had not read
before. A backup also looked for small open files only at its first cut.

**The cause.** Above 4 MiB a file was known by its size, its time, its beginning and the blocks that had been read, since digesting it whole would
hold the guest up.

**The fix.** `open` now tags every block of a file of up to 64 MiB before it returns. It does so [in steps](../../src/guest/threads/long_call.h), between which batches and
checkpoints go on. The tags are in the image, and a machine holds each block to its tag as it reads, so one that takes over need not read the whole
file first. Each machine remembers its own tags, so the next `open` of the same file only copies them. For that to stay quick, blocks grow with the file
up to 1 MiB. Holes are not read. A file that another program rewrites in place is tagged anew, in the background, once it has been still for a second.

A file that takes the path of an open one with the same signature is now another file, to whoever opens it afresh. And a backup opens new files at each cut.

At first every `open` waited for all the tags. A tester's nginx, which has one thread, then answered nobody for 4.4 s at the first request for a
file of 2.7 GiB. So above 64 MiB the tags are made in the background while the file is open, at 128 MiB a second. That left a window, in which a machine that took over
served the untagged blocks of its own copy while it was still comparing the tagged ones. A client could get half of each copy.

Now a block gets its tag only from a copy that has been held to all the other tags, and a read waits for that. So the tags are always those of one whole copy, and so is all that
the server has read. If the next machine's copy differs in a tagged block, reading gives `EIO`. If it differs only in blocks that nobody has seen, the server reads on in it, and
gets just what Linux would have given had that copy been there at the `open`. A fresh `open` gives whatever the machine has, too.

**The cost.** The first `open` of a file of up to 64 MiB on a machine reads all of it, and its thread waits one batch for each 512 KiB beyond 8 MiB. A backup that
joined later may take longer over that than the primary, which costs a checkpoint. A larger file takes about a tenth of the guest's time until it is tagged, and after a failover in that time a read beyond the tags waits, in steps, while they are compared. An open
large file that is replaced by an equal one is copied into the image.

**The test.** `LargeFile.ACopyThatDiffersOnlyInWhatWasNotReadIsNotRead`, `ACopyThatDiffersIsAnotherFileToWhoeverOpensItAfresh` and
`OneThatWasRewrittenIsKnownWhollyAgain`; `Files.ABackupKeepsOpenAFileThatWasOpenedAfterItsFirstCut`; `HugeFile`, and the two of `HugeFileJustOpened`.

Found by: outside testing.
