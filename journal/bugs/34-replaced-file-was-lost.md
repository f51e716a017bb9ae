# An open file that was replaced on the disks could not be read after a failover

**How it showed.** A deployment replaced a file on both machines while the server had it open. In periodic mode reads gave `EIO` after a failover. In
lockstep no backup could join again.

**The cause.** The image held only the file's path and signature, and each machine opened its own copy when it needed to.

**The fix.** Before each cut, and once a second, the guest [looks whether its open files still have their paths](../../src/guest/filesystem/disk/rescue.h).
One that hasn't is copied into the image from the descriptor that the machine still has. A large one is copied in steps, so that it isn't taken for a
hang. A backup now opens at each cut the files that the server has opened without it, and not only at its first.

That was not enough. A deployment may reach the backup's disk first, and a periodic backup opens nothing, since its guest doesn't run. `cp` changes a file in place, and
no path changes. So the image also keeps a spare copy of each open file that is small, or has been open for long, up to 64 MiB in all. A machine reads that if its own copy is unequal.
A backup that is in the pair no longer stops because it can't open a file at a cut, as the first version had it do: that cost the backup in every rolling deployment.

A large file still gave `EIO` if a periodic backup's disk had it replaced first, and a descriptor could miss a rewriting for good. So now:

- A periodic backup's parked guest opens the server's files after each checkpoint, and so keeps the old one whatever its size.
- Spare copies are made at the first cut for up to 8 MiB in 2 s, and may take a sixteenth of `files_mib`, by default 256 MiB.
- A backup that lacks a file for which the image has no room stops after 3 s and names it, where it used to say `protected`.
- The guest asks for a checkpoint when either is due, since an idle periodic pair makes none.
- Each read looks whether another program has written to the file. A machine that reads a spare copy watches its own all the same.

One window was left. If the backup's disk had another version already when the server opened a file, only the primary had the bytes until the spare copy was whole, or
the backup had stopped. To check before a checkpoint is confirmed would not help: the server has the file open in it, so the backup could only refuse it and leave, and a
failover would then lose the whole state and not one download. The check must come while the server can still be given either file, which is inside `open`.

So `open` of a file that the next cut won't copy anyway [asks the backup's guest](../../src/guest/filesystem/disk/backups_disk.h) to open its own. The question crosses the link, and the answer
comes in a batch, so twins agree on it. If the backup has the file, it keeps it open, nothing is copied, and it isn't asked for that file again for a second. If not, `open` waits for a whole spare copy. If the image
has no room for that, the backup has half a second to get the file, and then stops. A takeover during any of this finds the server still in its `open`.

At first, once `files_mib` was half full, even a small file that differs by design, such as `/etc/hosts`, cost the backup. And without etcd, when the backup can't leave, that `open` never
returned. Small files are now copied and never asked for, and `open` waits for the backup's leaving for a second at most.

That left `EIO` in two corners. A small file got no copy, or lost it, while `files_mib` was over three quarters full. Spare copies now have room of their own, and never give way. And without etcd
the server was given a large file that had no room. That is now copied all the same, as far as `guest.memory_mib` has room, and otherwise `open` fails with `ENOMEM`, and is named.

The wait for a copy also had healthy primaries replaced, in lockstep. The twin lacks the file, so its call fails at once, and it answers. The primary then looked [hung](06-a-deadlock-was-copied-over-the-healthy-twin.md) in two ways.
If the call was a worker's, it had left a client waiting. If another thread wanted a mutex that the caller held, it was held at a cut, where the call can't end, and so was "stuck". Each batch's report now says whether a call has paused in readying a disk's file, and
neither sign counts meanwhile. At first any long call did that, and a tester had a real hang copied beside a thread that only read. Threads that compute, and deadlocks, still do. The copy also asked the disk for the next hole at every 64 KiB, which on tmpfs searches all the rest of the file. It now asks once. And it keeps to the pace of the checkpoints in lockstep too, since all of it must cross the link.

A file with no room among the spare copies still cost a sound backup whenever etcd was there to let it leave, against rule 22. It is now copied into the server's free memory in either case, and the backup leaves only if that has no room.
The price is that `open` waits for the larger copy too.

**Open.** The wait for a whole copy stops a server with one thread for as long as the link takes to carry the file. Until then only the primary has the bytes, so a server that was given the file sooner would either have
no backup or get `EIO` after a failover. To say `ENOENT` until the copy is whole would be a wrong answer. `Paired.TheServerDoesNotWaitLongForOneThatTheBackupLacks` is expected to fail.

**The cost.** In a pair, the first `open` in a second of each disk's file of over 256 KiB waits for a round trip of the link, and for a whole copy if the backup lacks it. A smaller file is copied at once if over 31 are open, or the image is short of room.
In one run each, when every `open` still asked, nginx served 4,004 short ranges of 7 MiB files in 10 s in lockstep, against 6,443 at 2eee30f, and 2,171 against 1,994 in periodic mode. Two new messages, and a new version of the link.
Three calls for each open file before a cut, and at most a twentieth of the guest's time if there are many. One `fstat` for each read from
the disk. Up to a quarter of `files_mib` more in the image, on top of that limit, and a slow download crosses the link once more. A first version copied every file of up to 8 MiB at once, and a tester's periodic
nginx then served a fifth as many short ranges of such files. Now it served 734 in 10 s, against 952 at 2c098f5, in one run of each. A periodic
backup's guest wakes at each checkpoint. A replaced file counts towards `files_mib` until it is closed. If it doesn't fit, that is named as a refusal,
and no backup can join. A thread that hangs on the primary alone, other than by computing or in a deadlock, is copied over its twin by a checkpoint that finds another in such a call.

**The test.** `Files.AnOpenFileThatIsReplacedOrRemovedCanBeReadOnTheNextMachine`, `ALargeOpenFileThatIsRemovedIsCopiedInBetweenCuts`,
`AnOpenFileIsReadOnWhateverTheNextMachinesDiskHas`, `ABackupKeepsOpenAFileThatWasOpenedAfterItsFirstCut`, the three named `ABackupThatStandsBy...`,
`ADescriptorSeesEachRewritingAtOnce`, and `LargeFiles` in `tests/system/test_files.py`. For the last window, the tests of `Paired` and `PairedAndFull`, `MissingAnswer.NorIfThePrimaryIsInALongCall`, and the simulator's `guest_knows_of_no_backup`.

Found by: outside testing.

The test of what is still open is in [tests/guest/files_test.cc](../../tests/guest/files_test.cc).
