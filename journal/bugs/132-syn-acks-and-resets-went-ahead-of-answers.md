# Bug 132: repeated SYN-ACKs and stray resets went ahead of every answer

Found by: a tester of this round.

**How it showed.** With `service.max_frames_per_s = 10000`, one client sent its SYN again, or an ACK for no connection, 12,000 times a second or more. No other client was answered meanwhile.

**Cause.** [The fix of bug 61](61-a-flapping-window-stalled-everybody.md) covered only repeats of bytes. A SYN-ACK that a SYN drew had no budget, and neither it nor a reset asked whether the outlet had room. So they took all of it.

**Fix.** Such a SYN-ACK is a drawn repeat like any other: it is charged to its client's budget, and leaves after the answers that were waiting. A stray reset is no repeat, and 40,000 clients may rightly need one at once,
so it has no budget. It waits for room, and takes turns with the answers, which thus keep half of a full outlet.

At first the repeats of real connections' resets waited in that queue too, and a tester found that 2,679 of 15,000 were then dropped, which brought bug 52 back. They leave at once again.

**The rest.** The SYN-ACKs that timers repeat still left at once, five for each SYN that is never completed. With that limit of 10,000 frames, 6,000 SYNs a second from new ports kept others waiting for 2.3 s.
And all stray resets shared one queue, so under a flood of 30,000 a second other clients' dials to a closed port were refused seconds late.

Putting those repeats among the answers would not do, since the first SYN-ACKs alone can outrun the outlet. So one rule now covers all that a stranger can draw: of a full outlet, SYN-ACKs and stray resets together get one frame
for each frame of the real connections. At first that was one for each turn, and a tester found that beside downloads, whose turns are dozens of frames, 1,000 honest dials a second waited up to 6.9 s. Within that, [addresses take turns](../../src/protocol/lockstep/fair_queue.h), and timers' repeats go after first SYN-ACKs. A SYN-ACK that both guests have forgotten by its turn is not sent.
Fresh seeds of the simulator, such as 10463958158090, then found that after a fault a handshake's bare ACK could overtake a repeat whose first copy had never left. Now the repeat goes ahead of it.

| about 13,000 SYNs a second for 4 s, one run each | an open connection's longest wait, s | a dial just afterwards, s |
|---|---|---|
| before (`73d70db`) | 3.4 | 5.4 |
| after | 0.11 | 0.15 |

**Cost.** Beyond 500 repeated SYNs at once from one address, and 1,000 a second, a dial waits for the server's timer. Of more than 4,096 resets that wait for room, the rest are dropped, and asked for again by their clients.
So are timers' SYN-ACKs beyond 4,096. A flood from forged addresses that fills the outlet still delays new dials, since nothing tells them from it, but no open connection.

**Tests.** `Greedy.DrawsOnlyItsBudgetByRepeatingASyn` in [hostile_test.cc](../../tests/guest/hostile_test.cc), and `SoDoesASynAckThatItDrew` and `StrayResetsWaitForRoomAndTakeTurnsWithAnswers` in [comparator_test.cc](../../src/protocol/lockstep/comparator_test.cc),
with `ASynAckThatATimerRepeatsWaitsForRoomToo` and the `FloodedComparator` tests. `PacedFlood` in [test_security_clients.py](../../tests/system/test_security_clients.py) is the table's.
