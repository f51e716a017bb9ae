# Bug 23: a member of etcd that was rebuilt as a cluster of its own made two primaries

Found by: outside testing.

**How it showed.** The primary turned to that member after a blip, took its old or empty data for a rollback, and wrote the record there. Each replica then had an arbiter, and one cut of the link made both serve.

**Cause.** Any endpoint's answer was believed. And the primary repaired a rollback on a fresh lease alone, while the backup, which saw nothing wrong, stayed free to take over.

**Fix.** Two, since a member that is forced into a new cluster keeps its ID.

- The client believes only the cluster to which most endpoints belong. Any other's answer is an unknown outcome. An etcd that was truly rebuilt is believed as soon as most endpoints agree, so nothing has to be pinned by hand.
- A primary repairs the record only once its backup has promised to write nothing until it has seen the repair. A backup with another arbiter never sees it, and so never takes over.

A stray that keeps the cluster's ID is known only by being behind. If it was copied while a replica wrote nothing, it is to that replica as [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md)'s snapshot is. So never use `--force-new-cluster` while the other members live.

**Cost.** If the primary dies in the few milliseconds between the promise and the repair, its backup needs `--revive`. An etcd that is rebuilt on only one of three endpoints is not believed until `arbiter.endpoints` says so.

**Tests.** `Members` in [test_old_states.py](../../tests/system/test_old_states.py); `PrimaryRepairsNoArbiterThatItsBackupDoesNotShare` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc); the simulator's `split`.
