# Bug 108: a backup's write was the first thing to reach a restored etcd

Found by: the simulator, once its excuse for [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md) had been made exact.

**How it showed.** In five of 100,000 runs a replica that had been left behind served its old state, though the newer one was alive and reached etcd.

**Cause.** Between 1 and 1.5 s into a gap, a replica that had heard from nobody counted as having asked everybody, and went on trying to write. If etcd came back from a snapshot just then, the write landed before the replica had seen that etcd was back, and so before it had waited for notices.

By reading, two more kinds of evidence went unused: the version in an answer to a mere look, and whatever came in an answer that the replica had given up.
The exact oracle later found a third: after one rollback the partner's writes raised the version again, and a second rollback went to that state. Only the replica's own tally showed it.

**Fix.** A replica with a partner writes nothing after a gap of a second, unless most members have answered within the last second. `ArbiterSession` takes the version and the record from every answer, and a write in a pair demands that the writer's tally has not fallen.

The simulator's oracle now keeps what each process has been told, and compares that with the arbiter's state at each stale write. It also fails a run in which the newer replica could have posted a notice.
Two of its own gaps were closed with that. A write to a split-off arbiter made it forget that the main one was behind (seed 210517848762210, in which no evidence was left), and a restoration made it forget that an epoch had begun with a switchover.

**Cost.** A takeover for which most members of etcd were away for 1 to 1.5 s can take a second longer, as it did already after a longer absence.

**Tests.** `BackupThatKeptTryingWhileTheArbiterWasRestoredWaitsForItsPrimarysNotice` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc); three in [arbiter_session_test.cc](../../src/protocol/seats/arbiter_session_test.cc); `sim_catches_notices_not_awaited`.
