# Bug 83: an old state comes back when nothing is left to tell of the newer

Found by: outside testing.

**How it shows.** A backup is paused, and its primary goes on alone. The primary dies or is cut off from everything, and all of etcd is then put back to a snapshot from just before it went alone. The backup wakes, takes over, and serves a state that clients have seen overtaken.
A revival that is followed by a wipe does the same to a lone primary that was away for both.
So does a revival that is written to a copy of etcd, while the old backup still reaches the first etcd and not its primary. The simulator has no excuse for that, and failed on it once in some 200,000 runs.

**Open: no fix is possible.** Compare two runs. In the first, the backup is paused, the primary dies at that very moment, and etcd is merely restarted. In the second, the primary first goes alone and answers clients, then dies, and etcd is restored from a snapshot of that moment.
The backup's memory, every member's disk, and every answer that any machine can give are the same in both. So the backup does the same in both. In the first it has the only copy of all that clients were told, and must serve: a pause may cost time, but not the service. So it serves in the second.

| tried | why it is no fix |
|---|---|
| Never go on after a gap without the partner's word | It gives up the first run. An outage of etcd together with one machine, such as a rack's power, would need an operator and reset every connection. |
| Keep the epoch on each machine's disk | The machine that knows is the one that is gone. |
| Look at etcd's term or revision | A restart raises the term in both runs, and other services raise the revision. |
| Ask the clients | Only one with a connection that moved on could tell, by an ACK for bytes never sent, and any stranger can forge that. |

Wherever a living replica or a member remembers the newer record, that is used: see [bug 24](bug-24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) and [bug 27](bug-27-a-backup-took-over-after-a-rollback-without-asking-its-primary.md).
The argument needs the two runs to be the same in everything: etcd's folders are copied back whole, and the primary's machine stays away. Where they differ a little, a fix is possible, and not every such case has one yet:

| what differs | what is made of it |
|---|---|
| A version, or the replica's own tally, is lower than it has seen | It notices: [bug 108](bug-108-a-write-was-first-to-reach-a-restored-etcd.md). |
| `etcdctl snapshot restore` has given the cluster another ID | A replica with a partner gives up its record. |
| It has kept the ID, but begun the log again, so the term or the place in the log is lower | **Not used.** |
| A machine that it knows has no state, but has seen a later record | **Not used.** A spare's testimony would have to give that record. To outlast a restart it would have to be on the disk. |
| The newer replica is of a history that was created on an empty etcd, and can reach only etcd | **Not used.** Its notice can't be told from one of an older history that came back with a snapshot, which would silence a sound replica for good. |

Before restoring etcd from a snapshot, stop any replica that has been out of touch since it was taken.

**Test.** `BackupServesNoOldStateEvenIfNothingIsLeftOfTheNewer` in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc), which is expected to fail. The simulator counts such runs, and the model has `limit_any_snapshot`.
