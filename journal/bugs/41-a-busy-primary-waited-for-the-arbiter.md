# With etcd away, a background job stopped all answers

**How it showed.** A thread that computed for a second on the primary alone stopped a healthy pair until etcd was back.

**Cause.** The hold of [bug 40](40-a-busy-primary-waited-for-a-dead-backup.md), which waited for a takeover that could not come. A sick primary made no checkpoints either.

**Fix.** Both end 500 ms after the backup was asked to take over.

**Cost.** Clients wait for about 1 s. See also bug 40.

**Test.** `AndGoesOnIfItsBackupCannotTakeOver` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
