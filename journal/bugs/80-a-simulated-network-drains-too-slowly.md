# Bug 80: a simulated network sometimes drained too slowly

Found by: outside testing.

**How it showed.** About one fresh overload in 50,000 failed `collapse`: 5 s after the load fitted the network again, a queue was left. At `6b8b72c` the seeds were
280217100096192, 280217100096620, 420000000056448 and 420000000094257, and at `2c098f5` 235942552355270. In all of them the primary is alone, and the queue is 300 ms deep.

**Cause.** It was the system's fault, and not the model's. New answers wait in the comparator and [merge there](../a-backlog-waits-where-it-merges.md), but the guest's repeats went straight out, each segment as it came.
One lost answer on a connection with several behind it drew up to six frames, each of those a duplicate ACK, and those drew more repeats.
On a real network they also went past the pace, into the senders' rings. After a fault that is all that the guest has unacknowledged, so it was a cause of [bug 69](69-a-fault-just-after-a-resync-stalls-too-long.md) too.

**Fix.** Repeats wait for their connection's turn, in [`WaitingRepeats`](../../src/protocol/lockstep/waiting_repeats.h). There they merge, and what is asked for twice leaves once. The simulator and its check are unchanged.

To count the tail, every overload was made one of the kind that fails: a full network, a queue of 300 ms and a load of 60%. That is one in 36 of the usual runs.

| | runs | drained after 3 s or more | 3.5 s | 4 s | 4.5 s | the guest's repeats, in each run |
|---|---|---|---|---|---|---|
| before | 3,000 | 204 | 60 | 11 | 1 | 3.9 |
| after, the same seeds | 3,000 | 40 | 5 | 0 | 0 | 2.0 |
| after, other seeds | 20,000 | 242 | 35 | 1 | 0 | |

The clients' repeats are still a matter of chance, so the tail has no end. Going by its slope, a fresh overload fails once in several million.

**What was tried before.** A budget for the simulated guest's repeats, and simulated clients that learn the round trip. Neither changed the tail, and both were dropped.

**Cost.** After a takeover the first repeat leaves once the guest has made them all, and not as it makes it. Each connection takes 24 bytes more.

**Tests.** `ComparatorTest.RepeatsWaitForRoomAndMergeAndLeaveOnceWithNewBytes` and the two after it, in [comparator_test.cc](../../src/protocol/lockstep/comparator_test.cc).
`Scripted.DeepQueueDrainsOnceTheLoadFitsAgain` in [scripted_test.cc](../../tests/sim/scripted_test.cc) runs the five seeds as scripts. The planted bug is `waiting_repeats_dropped`.
