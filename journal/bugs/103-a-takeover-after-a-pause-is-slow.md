# Bug 103: a takeover soon after a pause takes over 200 ms

Found by: a tester of this round, who repeated the check of the promises.

**How it showed.** On crowded cores, with the replicas 10 ms apart, 3 of 8 takeovers took 292, 391 and 458 ms at `adefc5d`. None of 8 took over 162 ms before. Clients waited up to 1.05 s, and every answer was right.

**Cause.** Those runs were not traced. Two fixes can each cause it, on purpose: a silence of up to 400 ms is borne for 30 s after a pause ([bug 7](07-false-alarms-cost-the-backup-again-and-again.md)),
and a replica that is in doubt of its own health waits 300 ms ([bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md)).

**Fix.** Only the primary now bears a long silence for a pause in the past. A backup bears 140 ms at most, which leaves room for a takeover within 200.
It waits longer only if it has lately paused for longer itself, and the primary's kernel still acknowledges the `Knock`s that it sends. That primary is alive, and would be replaced by a machine that is no better.
The wait of a replica that is in doubt of itself stays, as rule 11 says. For a pause it ends 0.15 s afterwards.

**Cost.** A primary that alone keeps pausing for over 160 ms is replaced, where up to 420 ms were borne. So is one whose whole machine does, even beside a backup that pauses too. The link has one more kind of message.

**Test.** `TakeoverSoonAfterAPauseIsAsQuickAsAny`, `PrimaryThatPausesIsReplacedAsQuicklyThoughItHasPausedBefore` and `PausesThatBothSufferInTurnChangeNoRole` in [triage_test.cc](../../src/protocol/roles/triage_test.cc).
