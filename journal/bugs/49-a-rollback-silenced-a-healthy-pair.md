# Bug 49: a rollback silenced a healthy pair

Found by: outside testing.

**How it showed.** A pair with `when_arbiter_lost = "pause"`, and one that had been started afresh since the snapshot, stayed silent where they should have repaired the record.

**Cause.** The repair wanted a lease, which that setting denies. And any other lineage was taken for a successor.

**Fix.** The repair rests on the backup's promise, as in [bug 23](23-a-stray-member-of-etcd-made-two-primaries.md), and on no lease. `create` lists in the record the last eight histories that it found, and a record of one of those is a rollback, unless an operator has restored it since.

**Cost.** The record has a new field, `predecessors`, after a fresh start.

**Tests.** `PausingPairTest` and `PairRepairsARollbackToTheHistoryThatItReplaced` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
