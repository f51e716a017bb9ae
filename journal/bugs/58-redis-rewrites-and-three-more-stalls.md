# Redis retried its rewrite for ever, and three more ways for a server to stall

**How it showed.** Redis with `appendonly yes` tried to rewrite its file at every tick once that passed 64 MB, and added a file each time. The other
three were read in the code. Every name in a folder of `guest.logs` seemed to exist, so a search for a free one never ended. One long call, such as
mapping a large file, counts as a hang. A periodic backup doesn't see that a control group has frozen its guest.

**The cause.** A rewrite needs `fork`, which a guest can't have, and Redis backs off only after a child that fails, and not after a fork that does.
Logs were said to exist because each machine has its own.

**The fix.** A log now exists if the machine's disk has it, or the server has opened it on any machine.

A call that maps a large file, or copies or tags one, now takes [a step in each batch](../../src/guest/threads/long_call.h). Twins count the steps in bytes,
and so agree. A periodic backup wakes its guest ten times a second, and leaves the pair if that uses no processor time for half a second, whatever holds it.
That was tried with a debugger's hold, and not with a control group.

A fork that is tried again at once, with a new file in between, [is given a child that was killed before it ran](../../src/guest/calls/fork.h). Linux may do that, and
Redis then backs off as it does there: four tries, and then one after 1, 2, 4 and up to 60 minutes. Its file is still never compacted, since that needs a
second process, so the example's configuration keeps automatic rewrites off.

One `read` or `write` of a GiB still counted as a hang, and so did moving, clearing or reusing as much memory. Those now take steps too. As on Linux, a file's other writers and the other users of a position
wait meanwhile. A file in the image no longer clears all the memory that it takes over from a removed one, but each page as it first writes there.

Renaming a disk's file of 300 MiB, though done in steps, cost a periodic pair its backup. A cut is made only when few pages are dirty, and the call dirtied them faster than the link
carried them. So after each 8 MiB it asks for a checkpoint, and waits for the cut. A guest that has seen no cut since the pair parted doesn't wait. Nor may the making of spare copies help such a call along, as it did at first.

`MAP_FIXED` over memory that other threads may use couldn't pause, or they would [see it half cleared](39d-pages-were-cleared-word-by-word.md). Nor could a call that takes in
all the stores to a file's shared mapping, as `mprotect` does. Beyond 64 MiB those now pause too, and no other thread runs until they are done. A mapping that allows no access, by which a collector gives memory back, holds nobody.

A tester found that listing a folder counted too. The disk keeps each job that the server has removed, and at 100,000 of those a sound backup was dropped again and again. A listing now takes 2,048 names in each batch,
and a machine that takes over in the middle of one begins again with its own disk. So does a listing whose folder is renamed meanwhile, which at first was cut short.

**The cost.** On a crowded machine, in one run each, `MAP_FIXED` over a GiB held the other threads for 4 s in either mode, and `mprotect` of a GiB of stores for 5 s in lockstep and 9 s in periodic mode. Listing 200,000 removed jobs took 2 s. `rmdir` still lists at one go. Twins whose disks have different logs may answer differently, which costs a checkpoint. A long call takes longer, most of all in periodic mode. Twins may have touched different pages, and then pause differently in a call on over 64 MiB of memory, which can cost a checkpoint. A periodic backup
whose guest gets no processor for half a second leaves the pair.

**The test.** `Files.AFolderOfLogsHasFreeNames`, `On/LongCall`, `test_mapping_one_is_not_taken_for_a_hang` in `tests/system/test_files.py`, and `Frozen`
in `tests/system/test_faults_single.py`. For Redis, `test_a_rewrite_that_cannot_fork_leaves_no_files_behind` in `tests/system/test_redis.py`. For the other long calls,
`test_nor_is_reading_one_at_one_go`, `On/LongCallOnMemory`, `check_long_transfers` and `Files.ALongCallWritesNoFasterThanCheckpointsAreMade`.
For the last ones, the two other tests of `LongCallOnMemory`, and `Files.ListingALargeFolderLetsBatchesEndAndGoesOnInTheTwin`.

Found by: outside testing.
