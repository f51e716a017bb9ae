# Bug 480: a full queue dropped the request that timed it, and the primary stayed

Found by: outside testing, with a primary whose card takes in only 3 Mbit/s, beside a warm spare.

**How it showed.** Clients mostly waited for 1.2 to 1.8 s, and now and then for 2.6. Nothing was lost. The first guess was that the crowded host was to blame.

**Cause,** by a log of the primary's readings every 50 ms. The link had no queue, so only [`QueueProbe`](../../src/protocol/health/queue_probe.h) showed that clients waited.
It has one request out at a time, and gives the median of three. That had to reach 120 ms before the 300 ms began for which a primary bears its own queue.
In the long stall the last answers had taken 60 and 159 ms, and the queue dropped the next request. The median stood at 60 ms until that request was given up, 700 ms later.
By the takeover, clients had lost their third repeat too.

**Fix.** The 300 ms also run while the last answer has waited for 40 ms, and it or the next request has taken 120. The median must still show a queue, on both paths if there are two, so one slow answer from a router changes nothing.

| not chosen | why |
|---|---|
| Count the request that is out as a sample | The median of 30, 80 and a lost one is still 80. It would also change the pace under every overload. |
| Give a request up sooner | An answer doesn't say which request it is for, so a late one would pass for a short queue. |
| Count the 300 ms from the first queue of 20 ms | A full network is paced to just that queue, so any hiccup would then move the primary. |

| | before | after |
|---|---|---|
| of 500 simulated runs, those in which the primary stayed behind a long queue for 600 ms | 434 | 0 |
| for 1 s | 346 | 0 |
| the lab's longest stalls, at a load average of 18 before and 27 after | 1.1 to 1.6 s in 6 trials | 0.9 to 1.3 s in 12 |
| at one of 33 to 71 | 1.2 to 2.6 s in 21, with a median of 1.7, and 5 over 2 s | 0.9 to 2.1 s in 18, with a median of 1.1, and 1 over 2 s |

The lab's runs did not alternate. [All runs, and the stalls that are left](../a-pair-outranks-a-lone-replica.md#a-third-measurement).

**Test.** `APrimaryMakesWayThoughItsFullQueueDropsTheRequestsThatTimeIt` in [scripted_test.cc](../../tests/sim/scripted_test.cc), and `sim_catches_own_queue_awaits_median`.
The simulator had missed it because its link always shared the clients' queue, where heartbeats show the wait.
