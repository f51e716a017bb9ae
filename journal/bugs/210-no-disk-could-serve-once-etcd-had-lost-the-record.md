# Bug 210: no disk could serve once etcd had lost the record

Found by: an independent check of the promises.

**How it showed.** Every machine loses power, and etcd comes back empty, or from its last backup. Two disks have the whole latest state, and all machines run. But `restore-record` said that it had no record to restore, and the status advised `create --discard-state`, which destroys that state.

**Cause.** Only a replica with a state in memory could write the record back. A disk rightly refuses to serve by a record that it knows to be old, and there was no other.

**Options.**

| | |
|---|---|
| A disk serves by itself, by the record that its machine has kept | Not built. Only an operator may create a record: an etcd that is empty may be the wrong one. |
| Save the disk to an archive, and restore that | It works, but resets every connection, and the operator must know which disk is the latest. |
| **The command writes back the latest record that any machine has kept** | Chosen. The usual recovery then picks the latest disk, so the command works on any machine, and the protocol has no new step. |

**Fix.** `RecordFromDisks` takes the words of all machines that answer. Only a machine that a record names can write the next. So if each of those has kept the latest record, there was no later one.
An earlier record proves nothing, although it may only mean that the power failed during a swap: a machine whose disk was wiped also has that, once it has read etcd.

Without that proof the command refuses, and `--revive` lists the disks of the machines that answer. The latest of those then serves with fresh entropy, and resets its connections.
It does so whenever its checkpoint is from before the revival, so a second power cut can't skip that. `--revive` also works with a sound etcd whose listed disks are all gone, so no note advises discarding a state any more while a disk may have one.

**Limit.** A machine syncs its kept record in the background. If all the machines that a record names lose power within that moment of a swap, and etcd forgets it too, the record before it passes for the last. The latest of its disks serves, which is right unless the swap had listed a further disk and that alone had released something.
That disk then has a later checkpoint than any that is listed. Each machine now tells its checkpoint, and the command refuses for such a one. To sync the record before acting on a swap would not have done: a disk is struck because it can't sync. What is left needs that further machine to be silent too, and unnamed by the record before.
All of their disks put back to copies of one moment pass too, as in [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md).

**Tests.** [test_disks_without_record.py](../../tests/system/test_disks_without_record.py) and record_from_disks_test.cc. The simulator's operator doesn't use this command yet.
