# A backup whose network card failed replaced its healthy primary

**How it showed.** With etcd nearer to the backup, that won the record although it could reach nobody.

**Cause.** The mirror of [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md). The backup probed the gateway only as a heartbeat came, and never looked at its own guest.

**Fix.** The backup probes by its own timer, and asks `Triage` as the primary does.

**Cost.** As for bug 1.

**Test.** `BackupWhoseCardFailsIsDroppedThoughItIsNearerToTheArbiter` and `NorDoesSuchABackupReplaceThePrimary` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
