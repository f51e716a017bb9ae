# Bug 97: a machine that woke reported a failover that had not happened

Found by: a tester of this round.

**How it showed.** A backup was frozen and replaced, and the primary was then serviced. When the frozen machine woke, its `history` said "failover", and its metric fired AbreastFailover.

**Cause.** `note_record` told the kind of a change from the last event that this machine had seen, however many epochs lay between.

**Fix.** A change that skips an epoch has a kind of its own, `missed`. And only a primary or a backup exports `last_failover_timestamp_seconds`, since a machine that was put out knows only when it heard of that.

**Cost.** One more kind in `history`.

**Test.** `MakesNoFailoverOfChangesThatItMissed` in [history_test.cc](../../src/protocol/membership/history_test.cc).
