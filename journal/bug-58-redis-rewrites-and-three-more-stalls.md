# Redis retried its rewrite for ever, and three more ways for a server to stall

**How it showed.** Redis with `appendonly yes` tried to rewrite its file at every tick once that passed 64 MB, and added a file each time. The other
three were read in the code. Every name in a folder of `guest.logs` seemed to exist, so a search for a free one never ended. One long call, such as
mapping a large file, counts as a hang. A periodic backup doesn't see that a control group has frozen its guest.

**The cause.** A rewrite needs `fork`, which a guest can't have, and Redis backs off only after a child that fails, and not after a fork that does.
Logs were said to exist because each machine has its own.

**The fix.** A log now exists if the machine's disk has it, or the server has opened it on any machine.

The rest is open. Nothing that the runtime could answer to `fork` would make Redis rewrite its file, short of a second process in the image. The
example's configuration turns automatic rewrites off. The frozen guest was not tried.

The long call was tried once, by opening a file of 700 MiB for writing. That took 1.4 s, in which nobody was served, and the backup was dropped because memory changed too
fast to be tracked. The answer was right, and the backup began to join again. It has no test, which would take gigabytes.

**The cost.** Twins whose disks have different logs may answer differently, which costs a checkpoint.

**The test.** `Files.AFolderOfLogsHasFreeNames`. For Redis, `test_a_rewrite_that_cannot_fork_leaves_no_files_behind` in `tests/system/test_redis.py`,
which is expected to fail.

Found by: outside testing.
