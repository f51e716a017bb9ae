# A hang that finishes batches

**The problem.** A primary used to be sick when its guest stayed in one batch while the twin went on. With preemption, a
server in an endless loop finishes every batch. Its twin answers, that is a mismatch, and the checkpoint copies the loop over
the only healthy copy. With the guard below switched off, `test_a_primary_with_a_thread_that_hangs_yields_to_its_twin` fails.
The same goes for a server that lingers in its handler for `SIGSEGV`, which used to die at once.

So a guest reports its *troubles* with each batch: the threads that were preempted and have not waited since, and a fault in hand.
These options were reasoned about, and only the last was built.

| option | trouble with it |
|---|---|
| Make no cut while the primary has more troubles than the backup. | At 60 checkpoints a second a cut is nearly always in flight before the hang shows. |
| Cancel such a cut. | A new message and new states, in the part of the protocol that the model checks. |
| Finish no batch with more troubles than the twin had. | The primary could never get ahead, which hides a backup that has hung. And time would stop for a thread that spins until some moment. |
| **Finish no *cut* with more troubles than the twin had at that cut.** | Chosen. The primary is then stuck while its twin is ahead, which was sickness already. |

A cut is also put off for up to 100 ms after the primary becomes the more troubled one, so that the clock can release a
thread that its twin has just released. And a backup that doesn't reach the cut in 200 ms is not waited for.

**The price.** Nothing can tell a hang from a primary that is 400 ms behind its twin in one computation. That costs a
failover, as it did before. A checkpoint with a spinning thread waits for the backup to reach the cut, and for the turn in
hand: 1.6 ms in place of 0.15. A deadlock on the primary alone is not noticed, since waiting looks like being idle.
