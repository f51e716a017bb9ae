# Bug 131: a backup that was leaving kept its pair from repairing a rollback

Found by: a tester of this round, by reading.

**How it showed.** A backup was asked to stop while etcd was away, and etcd came back from a snapshot. The backup then waited to be dropped, and the primary for an operator to restore the record.

**Cause.** A primary repaired the record only while it found no fault with its backup, and a wish to leave counts as one.

**Fix.** It repairs the record whenever it hears a backup that [awaits the repair](23-a-stray-member-of-etcd-made-two-primaries.md).

**Cost.** None.

**Test.** `PairRepairsARollbackWhileItsBackupIsLeaving` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
