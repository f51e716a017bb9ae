# Bug 103: a takeover soon after a pause takes over 200 ms

Found by: a tester of this round, who repeated the check of the promises.

**How it shows.** On crowded cores, with the replicas 10 ms apart, 3 of 8 takeovers took 292, 391 and 458 ms at `adefc5d`. None of 8 took over 162 ms before. Clients waited up to 1.05 s, and every answer was right.

**Cause.** Those runs were not traced. Two fixes can each cause it, on purpose: a silence of up to 400 ms is borne for 30 s after a pause ([bug 7](bug-07-false-alarms-cost-the-backup-again-and-again.md)),
and a replica that is in doubt of its own health waits 300 ms ([bug 1](bug-01-a-primary-whose-card-failed-dropped-its-backup.md)).

**Open.** Both fixes stay, since the bugs that they mend lost data. No attempt has been made to have both.

**Test.** `SickMachine.TakeoverSoonAfterAPauseIsAsQuickAsAny` in [triage_test.cc](../src/protocol/replica/triage_test.cc) shows the first cause, and is expected to fail.
