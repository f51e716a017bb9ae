# The server got the wrong bytes of files that other programs delivered

> Replaced by [one owner for each path](../one-owner-for-each-path.md), which closed this bug.

**How it showed.** A tester compared a spool's habits with Linux. With no fault, and no word in the status:

1. The server opened a job and removed it. The next was written there with `cp`, and the descriptor gave that one's bytes.
2. Jobs were hard links. The server renamed one, and got its bytes again for the next.
3. A file that had once been opened for writing, as SQLite does, hid every later version, though nothing had been written.
4. A job never showed in a folder that the server had made itself. A link that took the place of a folder which it had used didn't show either.
5. A removed file that was unpacked again stayed hidden if it got its old number.

**The cause.** The server's changes never reach the disk, so there a removed file keeps its name, and the image must judge what other programs mean by what they do to it. It did so only for removals, and took
any file at a changed one's path for that one.

**The fix.** An open file of up to 16 MiB is copied into the image before it loses its last name. That copy follows what is added to the disk's file, and nothing else. A changed file's other links know it by its signature. A file's time of birth is compared too.

[Each lookup](../../src/guest/filesystem/tree.h) now also asks whether the disk has moved on from an entry that holds nothing of the server's. An unchanged copy gives way to a later file. While it is open the server may yet write to it,
so then only a primary that has itself seen the file replaced lets it go. A folder of the server's own shows the disk's too, once another program has made that and put something there.

A tester broke the first version in four ways. It took a file for unchanged although it had been stored to through a mapping, and let go of an open one that had only been moved aside. A removed upload lost what its writer still added.
And a folder that the server had removed and made anew showed no deliveries.

**Open.** The image knows folders by their paths. If another program renames one, the files that the server has removed from it are back, and a descriptor of it leads to whatever has its old path. To follow it, each machine would have to know
its own folder's number, also one that joins later. A folder in which the server has made a file outlasts its removal from the disk, on purpose: a cleaner can't see that it is in use.
`Spool.ARemovedJobStaysRemovedWhenAnotherProgramRenamesItsFolder` is expected to fail.

A larger open file that the server removes still shows what is written to its name, unless it has a spare copy by then. That is named as a refusal. Copying it first was tried, and stopped a server for 2 to 8 s at 800 MiB.
`ALargeOpenJobIsRemovedAtOnceAndWritingToItsNameIsNamed` is expected to fail.

A next job that is written in place, and begins as the open one does, is taken for an addition to that. So is one with the same size and the same 64 KiB at each end. The disk shows the same for a writer that had the old one open, as in [bug 33](33-removed-file-came-back.md).
And a machine that did not have a removed file open sees no more of what is added to it. The two tests before that one are expected to fail too.

At first a periodic backup did not open a removed file that had a whole copy, so a failover gave `EIO` if a writer had just added over 16 MiB. `ABackupKeepsARemovedUploadOpenInCaseItOutgrowsItsCopy` shows that.

**The cost.** Removing an open file of the disk's takes as long as copying it, and it counts towards `files_mib` until it is closed. One or two more calls for each folder or unchanged copy on a path,
and for each removal. A folder of the server's own that shows the disk's can't be renamed, which is named as a refusal.

**The test.** Those of `Spool` in `tests/guest/files_test.cc`, from `AnOpenJobThatIsRemovedKeepsItsBytesWhenTheNextIsWrittenThere` on.

Found by: a tester of this round.
