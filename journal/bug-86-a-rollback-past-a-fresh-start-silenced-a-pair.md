# Bug 86: a rollback past a fresh start silenced a pair

Found by: a tester of this round.

**How it showed.** Only `--revive` ended it.

**Cause.** It is one half of [bug 49](bug-49-a-rollback-silenced-a-healthy-pair.md).

**Fix.** See there.

**Cost.** See there.

**Tests.** `PairRepairsARollbackToTheHistoryThatItReplaced` in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc).
