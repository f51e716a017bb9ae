# Large files with one size, time and beginning pass for equal

**How it showed.** It was read in the code, and then shown: after a failover the server read, from an unequal copy, blocks that it had not read
before. A backup also looked for small open files only at its first cut.

**The cause.** Above 4 MiB a file is known by its size, its time, its beginning and the blocks that have been read, since digesting it whole would
hold the guest up.

**The fix.** A backup opens new files at each cut. A file of which the image has [a spare copy](bug-34-replaced-file-was-lost.md) is read from that,
so this can't befall files of up to 64 MiB once they have been open for some seconds.

For the rest it is open. The primary would have to read all of each large file, and a backup all of its own before it counted as protecting.

**The cost.** See bug 34.

**The test.** `Files.ABackupKeepsOpenAFileThatWasOpenedAfterItsFirstCut`. For the open part,
`LargeFile.ACopyThatDiffersOnlyInWhatWasNotReadIsNotRead`, which is expected to fail.

Found by: outside testing.
