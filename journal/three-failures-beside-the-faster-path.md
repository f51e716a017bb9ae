# Three failures of the gate, beside the faster path

The first whole run with the lock watch, the new pace of cuts, processes and restore points passed 1,555 checks of 1,558, in 33 minutes.

## A keeper was full with an empty log

**How it showed.** A keeper with 64 MiB of room stood in for a slow disk, and overflowed. When the backup later died, no answer left again. Beside other labs that was 8 runs of 10.

**Cause.** The abandoned segment became a blank of 63 MiB. The next log reused it, and a segment counts at its file's size. So the first MiB of changes filled the room, and a keeper that is full gives nothing up.

**Fix.** A keeper's segments are at most a sixteenth of its room. The same test then passed 12 of 12.

| wrong guess | what refuted it |
|---|---|
| The sender offered all changes since an old commit of the keeper's | Offering from the anchor changed nothing. |
| The server's freed buffer was zeroed after the anchor | It failed without that buffer. |
| The anchor had not moved | It failed after three more checkpoints. |

Two lines of printing then showed a tail of 1 MiB, and 63 MiB in use. They should have come first.

## A lone primary died for want of a few bytes

**How it showed.** Under a limit on its data, a join ended the primary with `bad_alloc`, though 256 MiB of heap were reserved. The other two brought the service back.

**Cause, by reading glibc's rules.** `malloc` falls back on the main heap only in a thread that has an arena. A new thread that finds none free, and can't make one, gets nothing. The lock watch's thread had taken the one that used to be left.

**Fix.** All 24 arenas are made at the start. The test failed 1 of 8 runs before, and 0 of 24 after, which is weak evidence. Fewer arenas would have done too, but the store's and the image's threads would then share locks.

## A test cut the wrong connection

It cut whichever of the backup's connections had received least. Since keepers that can be the line for tails or a seat's, whose loss begins no epoch. My first mend cut the two idlest, which a reviewer found less strict. It now has the backup join a second time, and cuts the idlest of the connections that are new. That passed 24 of 24.

## Work that is not in these files

These are further parents of the merge "Keep unfinished work in the history", which changes no file. Cherry-pick them. Each has its own entry or commit message that says what has run.

| parent | what it has | tested |
|---|---|---|
| second | Cores copy their pages aside at a cut. Its cuts without rounds slow the sale load | Simulated storms and tracking tests, before its last rebase |
| third | Spinning threads yield, and `storage.mode = "fsync"` | Never compiled |
| fourth | Direct writes | Rejected: 20 µs gained, and a failed write left ext4 read-only |
| fifth | A spare's feed without a window | Compiled |
| sixth | A cap on a forked process's unprotected pages | Compiled |
