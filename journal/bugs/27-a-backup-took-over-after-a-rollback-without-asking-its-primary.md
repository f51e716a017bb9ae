# Bug 27: a backup took over after a rollback without asking its primary

Found by: outside testing.

**How it showed.** The snapshot was from after the backup last reached etcd, and before the primary went on alone. The backup woke, found etcd as it had left it, and served its old state, though the primary was alive and in reach.

**Cause.** Only versions exposed a rollback. The documents said that this one can't be noticed.

**Fix.** The canvass of [bug 24](24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md). It also reads the notices of [bug 25](25-create-started-an-empty-service-beside-a-living-one.md), so the newer replica need only have reached etcd. When etcd comes back in a new term, or in one so low that a restore could have reached it again, it is given 0.6 s to do so. The same exposes a revival that etcd has lost. What is left is [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md).
A takeover that follows no gap asks nobody, since it can't wait for a dead machine: that assumes that etcd is not restored within a second.

**Cost.** As for that bug.

**Tests.** `Members` in [test_old_states.py](../../tests/system/test_old_states.py); [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc); the simulator's `snapshot`, with `sim_catches_testimony_ignored`.
