# An open file that was replaced on the disks could not be read after a failover

**How it showed.** A deployment replaced a file on both machines while the server had it open. In periodic mode reads gave `EIO` after a failover. In
lockstep no backup could join again.

**The cause.** The image held only the file's path and signature, and each machine opened its own copy when it needed to.

**The fix.** Before each cut, and once a second, the guest [looks whether its open files still have their paths](../src/guest/filesystem/rescue.h).
One that hasn't is copied into the image from the descriptor that the machine still has. A large one is copied in steps, so that it isn't taken for a
hang. A backup now opens at each cut the files that the server has opened without it, and not only at its first.

That was not enough. A deployment may reach the backup's disk first, and a periodic backup opens nothing, since its guest doesn't run. `cp` changes a file in place, and
no path changes. So the image also keeps a spare copy of each open file that is small, or has been open for long, up to 64 MiB in all. A machine reads that if its own copy is unequal.
A backup that is in the pair no longer stops because it can't open a file at a cut, as the first version had it do: that cost the backup in every rolling deployment.

**Open.** A file with no spare copy, and that is replaced on a periodic backup's disk before the primary's, gives `EIO` after a failover in between.

**The cost.** Three calls for each open file before a cut, and at most a twentieth of the guest's time if there are many. Up to 64 MiB more in the image. A replaced file counts
towards `files_mib` until it is closed. If it doesn't fit, that is named as a refusal, and no backup can join.

**The test.** `Files.AnOpenFileThatIsReplacedOrRemovedCanBeReadOnTheNextMachine`, `ALargeOpenFileThatIsRemovedIsCopiedInBetweenCuts`,
`AnOpenFileIsReadOnWhateverTheNextMachinesDiskHas` and `ABackupKeepsOpenAFileThatWasOpenedAfterItsFirstCut`.

Found by: outside testing.
