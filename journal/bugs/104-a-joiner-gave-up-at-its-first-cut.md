# Bug 104: a joiner gave up at its first cut

Found by: a fresh seed of the simulator, overload 149620853244359, which failed `blame`.

**How it showed.** On a thin link a joiner confirmed its first checkpoint, and at once left with "the primary was silent". The primary enrolled it and dropped it again, which cost an epoch and a resync. Nothing was lost.

**Cause.** Until its first cut a joiner bears a silence of 1 s, and then only 100 ms from the last heartbeat. Heartbeats begin with its hello. That had been slow, and the cut overtook the first of them.

**Fix.** If no heartbeat has come yet, the shorter patience runs from the first cut. The seed passes with that. It costs nothing.

**Test.** `NodeTest.JoinerWhoseFirstCutComesBeforeAnyHeartbeatDoesNotGiveUp` in [node_test.cc](../../src/protocol/roles/node_test.cc).
