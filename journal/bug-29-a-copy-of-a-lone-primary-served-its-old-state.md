# Bug 29: a copy of a lone primary served its old state

Found by: outside testing.

**How it showed.** By reading. A virtual machine that is reverted or cloned keeps its incarnation and its clocks, so it sees no gap.

**Cause.** A write demanded only a least version.

**Fix.** A lone primary is now the record's only writer, and demands a greatest version too: the last that it saw, and one more for each write since whose outcome is unknown. A copy is refused before it has written, falls silent and keeps its state, and the original notices nothing.
No replica adopts a record that makes it the primary unless it asked for that.

A copy serves until its first write is refused, which is within 0.1 s. A replica of a pair that is reverted has been dropped meanwhile.

**Cost.** None.

**Tests.** `LonePrimaryFallsSilentIfACopyOfItHasWrittenTheRecord` in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc).
