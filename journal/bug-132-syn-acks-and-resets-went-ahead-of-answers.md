# Bug 132: repeated SYN-ACKs and stray resets went ahead of every answer

Found by: a tester of this round.

**How it showed.** With `service.max_frames_per_s = 10000`, one client sent its SYN again, or an ACK for no connection, 12,000 times a second or more. No other client was answered meanwhile.

**Cause.** [The fix of bug 61](bug-61-a-flapping-window-stalled-everybody.md) covered only repeats of bytes. A SYN-ACK that a SYN drew had no budget, and neither it nor a reset asked whether the outlet had room. So they took all of it.

**Fix.** Such a SYN-ACK is a drawn repeat like any other: it is charged to its client's budget, and leaves after the answers that were waiting. A stray reset is no repeat, and 40,000 clients may rightly need one at once,
so it has no budget. It waits for room, and takes turns with the answers, which thus keep half of a full outlet.

**Cost.** Beyond 500 repeated SYNs at once from one address, and 1,000 a second, a dial waits for the server's timer. Of more than 4,096 resets that wait for room, the rest are dropped, and asked for again by their clients.

**Tests.** `Greedy.DrawsOnlyItsBudgetByRepeatingASyn` in [hostile_test.cc](../tests/guest/hostile_test.cc), and `SoDoesASynAckThatItDrew` and `StrayResetsWaitForRoomAndTakeTurnsWithAnswers` in [comparator_test.cc](../src/protocol/lockstep/comparator_test.cc).
