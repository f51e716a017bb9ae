# A healthy backup was dropped for a false alarm, again and again

**How it showed.** On crowded machines the main load alone changed the epoch, and a fault in the time that followed would have lost the state.

**Cause.** A silence was borne for the same time, however often the machine had turned out only to have paused. And the primary blamed the backup for delays that were its own.

**Fix.** In part. Each replica tells the other its longest pause of the last 30 s, and both bear a silence half as long again, up to 400 ms. So a pause that nearly raised an alarm guards against the next one too. A primary that is itself held up, or whose guest stands still or is starved, no longer drops its backup: see [bug 1](bug-01-a-primary-whose-card-failed-dropped-its-backup.md).

**Open:** a primary whose own copying of the image is starved or too slow, as when one request fills 200 MiB, still blames the link, and drops its backup. The first pause that outlasts the timeout also still costs the backup, since nothing tells it from a death.

**Cost.** For 30 s after a pause of over two thirds of `peer_timeout_ms`, a takeover or a drop takes up to 400 ms. Heartbeats and acks are 8 bytes longer.

**Test.** `PauseThatWasAFalseAlarmIsBorneTheNextTimeButNotForEver` in [`triage_test.cc`](../src/protocol/replica/triage_test.cc). `PrimaryWhoseOwnCopyingIsStarvedDoesNotDropItsBackup` is expected to fail.

Found by: outside testing.

**Also open, with no test yet.** Loss on the primary's link port alone still drops the backup, since neither end can tell whose fault it is. And Redis with `io-threads 2` failed over twice with no fault in a soak of 100 faults, which was not repeated after the last fixes.
