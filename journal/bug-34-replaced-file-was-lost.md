# An open file that was replaced on the disks could not be read after a failover

**How it showed.** A deployment replaced a file on both machines while the server had it open. In periodic mode reads gave `EIO` after a failover. In
lockstep no backup could join again.

**The cause.** The image held only the file's path and signature, and each machine opened its own copy when it needed to.

**The fix.** Before each cut, and once a second, the guest [looks whether its open files still have their paths](../src/guest/filesystem/rescue.h).
One that hasn't is copied into the image from the descriptor that the machine still has. A large one is copied in steps, so that it isn't taken for a
hang. A backup now opens at each cut the files that the server has opened without it, and not only at its first.

**The cost.** Two calls for each open file before a cut, and at most a twentieth of the guest's time if there are many. A replaced file counts towards
`files_mib` until it is closed. If it doesn't fit, that is named as a refusal, and no backup can join.

**The test.** `Files.AnOpenFileThatIsReplacedOrRemovedCanBeReadOnTheNextMachine`, `Files.ALargeOpenFileThatIsRemovedIsCopiedInBetweenCuts` and
`Files.ABackupChecksAFileThatWasOpenedAfterItsFirstCut`.

Found by: outside testing.
