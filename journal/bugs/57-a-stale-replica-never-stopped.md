# Bug 57: a replica that had outlived a fresh start ignored SIGTERM

Found by: outside testing.

**How it showed.** Its note said to restart it, and `systemctl restart` hung.

**Cause.** It waited until the service could do without it, and never learned that it could.

**Fix.** It ends once it has seen a record that is provably later than its own, which the predecessors of [bug 49](49-a-rollback-silenced-a-healthy-pair.md) make possible. Without that proof it may have the only true state, so it stays, and its note names SIGKILL.

**Cost.** None.

**Tests.** `Commands` in [test_old_states.py](../../tests/system/test_old_states.py); the two tests of replicas that are asked to end in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
