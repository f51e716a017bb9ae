# Bug 860: a reverted replica stood by with its old state

Found by: reading, during the fix of bug 250. It has not been shown on a real virtual machine.

**How it showed.** One replica's machine is reverted with its memory. Its partner puts it out before its next write to etcd, and so names it as the standby. If the partner then fails, the old state takes over.

**Cause.** A replica compared its tally with its own writes only while the record was unchanged. With a new record it began to count afresh.

**Fix.** It compares first, and stays silent if a copy of it has written.

**Test.** `ACopyThatIsPutOutBeforeItsFirstWriteDoesNotStandBy` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
