# Bug 460: a full send buffer is taken for a hang

Found by: an independent check, with a server that has a thread for each connection and one mutex, on three cores, with storage. Of its 64 clients, two made large transfers.

**How it shows.** With no fault, the backup took over in 5 of 32 labs: "the primary's guest left a client waiting that its twin had answered". All clients waited for 0.4 s. No answer was wrong.

**Cause.**

1. A download's writer sleeps on a full send buffer until a third of that is free, and then fills it.
2. On several cores, it may run before the client's next ACK is taken, or after. So the twin may write a little more than the primary.
3. If the windows are wide, the primary's TCP has sent all that was written. `Connection::expect` then says that it owes an answer, since it knows of unsent bytes, but not of a full buffer.
4. Only ACKs can wake the primary's writer. But with storage its last bytes wait for the very checkpoint that `AnswerGuard` is holding back, so the client can't acknowledge them.

**Wrong guesses.** A lost wake-up after a cut, and an unfair wait for the mutex. The writer goes on as soon as its client acknowledges, so a lone primary leaves nobody waiting for this.

**Evidence.** On eight other cores, 14 labs with large transfers had no such takeover. Yet a trace showed the primary owing an answer on a full buffer at some checkpoint in 11 of 13 further labs.
`AnswerGuard` mostly has an excuse: no inner waits, or twins that seem to race. So both excuses were taken out, for labs of 2 s with and without the first try below, in turn:

| | labs | with a takeover | takeovers | of those, for a connection whose buffer was full |
|---|---|---|---|---|
| without it | 6 | 5 | 7 | 7 |
| with it | 6 | 0 | 0 | |

The first labs had no trace, so for them the cause is inferred. In the one whose record was read, a download was under way through both of its takeovers.

**A first try hid real hangs.** Each of the guest's packets said whether the send buffer was over two thirds full, and such a connection owed nothing.
But the ACK that makes room draws no packet. So a writer that hung as it woke was excused for good, and the checkpoint copied the hang over its twin.

**Fix.** The packets say whether the server waits for room, by the very bit that decides whether an ACK wakes it. The guest reports each change of that bit by the batch's end, with a quiet ACK if it has nothing else to send.
A connection owes nothing only while the bit is set. A server that never fills a buffer makes no more records than before. The flag takes a spare bit of `OutPacket` and a spare byte of `Report`, and zero means what it did.

A thread that fills its buffer again and again shows the bug with every excuse left in: the test server's `pour`, for 3 s on three cores with storage. Then the primary's writer was made to hang as it woke. Old and new code took turns, on a crowded host:

| code | `--client-rtt` | needless takeovers in each lab | the longest wait before the hang, s | hangs that the twin outlasted |
|---|---|---|---|---|
| old | 0 | 4, 4 | 0.33 | 0 of 2 |
| old | 10 or 40 | 1, 0, 0, 0 | 0.36 | 4 of 4 |
| new | 0 | 0, 0, 0, 0 | 0.07 | 4 of 4, in 0.33 s at most |
| new | 10 or 40 | 0, 0, 0, 0 | 0.07 | 4 of 4, in 0.62 s at most |

Two more labs of the old code gave no figures, since the primary's guest had gone just as it was to be hung.
So the bug itself could hide a hang: after four needless takeovers the guard stands aside for five minutes.

**What is left.**

- A server that hangs while it still waits for room is copied, if its twin writes more there before the client has made room, and no other client is left waiting. So was one with unsent bytes already. Both are [bug 6](06-a-deadlock-was-copied-over-the-healthy-twin.md).
- A writer that waits for room on one connection is not excused on another. So a thread that finishes a download and then answers a second client may still cost a needless takeover. That is by reading, and was not seen.
  To excuse all connections would let one client that doesn't read switch the guard off.

**Tests.** [bulk_test.cc](../../tests/guest/bulk_test.cc) compares two real guests: `AServerThatWaitsForRoomOwesNoAnswer` fails without the fix, and `AServerThatHangsOnceItHasRoomOwesAnAnswer` with the first try.
`test_nor_one_whose_writer_waits_for_room` in [test_threads.py](../../tests/system/test_threads.py) fails without the fix.
The simulator's `sim_racing_writers` and `sim_hanging_writer` each catch a planted bug, and passed 20,000 fresh seeds.
The second failed at first where the twin reset the client, which the guard has never taken for an answer. So its clients ask for no resets, and a writer hangs only where its twin can send more at once.
