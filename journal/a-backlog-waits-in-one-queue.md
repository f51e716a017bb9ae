# A backlog waits in one queue

**Problem.** `./run bench orderly` offered twice the pair's limit for 10 s. A single queue would have kept nobody waiting for over 10 s, and the longest wait was 27 s. With storage, p99 was 8.4 s while input waited for only 0.4 s.

These causes were inferred from a trace of the controller. No capture was made.

- The queue of input held 48 MiB, or 262,144 segments however they merged. Beyond that the port dropped frames, and a client that has learnt a round trip of seconds backs off for tens of them.
- Each connection got one window through in each turn. The rest of a busy one's backlog waited unseen, at its client.
- Up to 150 ms of input waited in the guest's ring. There it neither merged nor took turns, and each cut waited behind it.

**The rule.** A backlog waits only in the [`InputQueue`](../src/protocol/datapath/input_queue.h), whose room grows with the connections. Half of the guest's input goes to the connection that has most waiting, and half to the oldest.

500,000 requests/s for 7 s, on 40,000 skewed connections, without storage, on 32 cores of an EPYC. These are one or two runs of each, with 0.1 to 4 s of processor time stolen. Every answer was right.

| | median, s | p99, s | longest wait, s |
|---|---|---|---|
| before | 5.5, 4.1 | 13.6, 15.6 | over 30 in both: 81 and 628 requests were given up |
| more room | 5.5 | 14.7 | 23.6 |
| and half for the busiest | 3.4 | 11.5 | 24.6 |
| and 20 ms in the guest's ring | 3.4, 2.9 | 11.3, 8.9 | 13.2, 14.3 |

A second queue for every connection that has filled a segment, as answers have, was not built. At a wait of 2 s two thirds of the load would be in it, and it would be no quicker than the first.

**Cost.** In a long overload the primary takes up to 208 MiB more.

**What went wrong.** Four of those six runs had a failover, which also blurs their longest waits: all but the second of the first row and the first of the last. The primary's guest was busy for 1.3 to 1.7 times as long as its twin, and in some tenths of a second for twice as long, which passed for a crawl.
A guest that has had the processor for most of its busy time now crawls only at four times. So a primary whose processor itself has become three times slower stays.

Merged segments at first no longer counted against the room, so one connection's 300,000 single bytes were not pushed back. Each now counts as 192 bytes.

**Afterwards.** These are later runs, without storage and with a million cards. Other work had made the pair faster meanwhile. The pair never parted in them, and every answer was right.

| | runs | |
|---|---|---|
| the same surge | 2 | The longest waits were 6.8 and 7.4 s. The twins were about equally busy, so these did not try the new rule for a crawl. |
| `orderly`, at 1.2 and 2 times 291,000 requests/s | 1 | No second served less than that limit. The longest waits were 0.27 and 1.05 times a single queue's, and the drains 0.06 and 0.42 times. At first they had been 2.6 and 2.7, and 0.25 and 2.2. A backlog merges, so the pair then serves more than the limit at which it keeps up. |
| `crowded`, for 25 s | 1 | p99 was 55 ms, against 33 for `solo`. |
| `crowded --churn 500`, for 20 s | 1 | p99 was 15 s. The guest is 85% busy even under a fraction of that load. `solo` was not run. |
| `jvm-handshakes` | 1 | 173 handshakes a second, and the other connections' median was 33 ms. `solo` gave 222 and 32 ms, and its guest was up to 135 ms behind its batches. So replication is not the cause. Probably a short request waits for the handshakes of earlier batches. No cure was tried. |

**Tests.** [input_queue_test.cc](../src/protocol/datapath/input_queue_test.cc), and `ButNotOneThatASurgeKeepsRunningForLongerThanItsTwin` in [controller_test.cc](../src/protocol/flow/controller_test.cc).
