# A primary whose machine stuttered never yielded, and dropped its healthy backup

**How it showed.** Under a quota of processor time the primary ran for 20 ms in every 100. Clients waited for as long as that lasted. If the server also rewrote memory, the backup was dropped.

**Cause.** That of [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md). A replica judged by a clock that leaves its own pauses out, so nothing measured those.

**Fix.** The share of time for which the main loop comes round late is a vital sign. A primary whose share is 35 points over its backup's yields once clients wait, and such a backup is dropped. A primary that is 15 points worse yields rather than drop a backup for being slow. A machine that was put out for this stays out while it lasts.

**Cost.** The pair is unprotected for up to 10 s at a time beside a machine that stutters, unless there is another spare. One pause of 65 ms or more makes a replica doubtful for up to 0.15 s.

**Test.** `PrimaryThatStuttersYieldsOnceClientsWait` and the three that follow it, in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
