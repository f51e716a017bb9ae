# A file that kept growing stopped the server in its `open`, or gave `EIO` after a failover

**How it showed.** Another program appended to a file of 10 MiB every 5 ms. nginx was asked for it, and then answered nobody until the writer stopped, while the status said `protected`. A server that
followed such a file got `EIO` after a failover, and no backup could join it. And lines that were added after the file had been renamed, as when a log is rotated, never reached the server.

**The cause.** Two machines' copies of a growing file are never known to be equal, so it needs [a spare copy](34-replaced-file-was-lost.md). But each write dropped that. `open` then began it again, without end, and nothing
else did until the file had been still. A renamed file was taken for a removed one, whose copy takes its place.

**The fix.** If a file has grown, and its first 64 KiB and the copy's last 64 KiB are as they were, [the copy is added to](../../src/guest/filesystem/node.h). That is a guess, so the machine whose disk it is reads that,
and holds all of the copy to it once the file has been still for a second. A file that is seen to grow gets its copy at once. A machine that takes over reads the copy until its own file has caught up.

`open` begins a dropped copy again only in its first half second. After that the file counts as one that has no room, so a backup that lacks it leaves, and names it. So does one whose file is being written to when its copy outgrows the room.

A growing file that is opened for writing is copied once, in steps. A renamed file has a copy too, but goes on following the disk until it has no name left.

**The cost.** A growing file's copy may take an eighth of `files_mib`, and is read again after each pause in the writing. If a program changes the middle of a file as it adds to it, and leaves both ends alone, a machine that
takes over before such a pause reads the older middle until its own copy is as long. Opening a large file that is rewritten without rest costs the backup.

**The test.** Those of `Feed` in `tests/guest/files_test.cc`.

Found by: a tester of this round.
