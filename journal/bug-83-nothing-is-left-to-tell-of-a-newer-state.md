# Bug 83: an old state comes back when nothing is left to tell of the newer

Found by: outside testing.

**How it shows.** A backup is paused, and its primary goes on alone. The primary dies or is cut off from everything, and all of etcd is then put back to a snapshot from just before it went alone. The backup wakes, takes over, and serves a state that clients have seen overtaken.
A revival that is followed by a wipe does the same to a lone primary that was away for both.

**Open: no fix is possible.** Compare two runs. In the first, the backup is paused, the primary dies at that very moment, and etcd is merely restarted. In the second, the primary first goes alone and answers clients, then dies, and etcd is restored from a snapshot of that moment.
The backup's memory, every member's disk, and every answer that any machine can give are the same in both. So the backup does the same in both. In the first it has the only copy of all that clients were told, and must serve: a pause may cost time, but not the service. So it serves in the second.

| tried | why it is no fix |
|---|---|
| Never go on after a gap without the partner's word | It gives up the first run. An outage of etcd together with one machine, such as a rack's power, would need an operator and reset every connection. |
| Keep the epoch on each machine's disk | The machine that knows is the one that is gone. |
| Look at etcd's term or revision | A restart raises the term in both runs, and other services raise the revision. |
| Ask the clients | Only one with a connection that moved on could tell, by an ACK for bytes never sent, and any stranger can forge that. |

Wherever evidence is left, it is used: see [bug 24](bug-24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) and [bug 27](bug-27-a-backup-took-over-after-a-rollback-without-asking-its-primary.md).
Before restoring etcd from a snapshot, stop any replica that has been out of touch since it was taken.

**Test.** `BackupServesNoOldStateEvenIfNothingIsLeftOfTheNewer` in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc), which is expected to fail. The simulator counts such runs, and the model has `limit_any_snapshot`.
