# Bug 69: a fault just after a resync stalls clients for too long

Found by: outside testing.

**How it shows.** Near the capacity of machines that carry 200,000 packets a second, a fault that comes just as the pair is protected again stalls clients for 2.3 to 3.3 s.
With the main load's 60,000 requests a second it was 0.5 s, and 0.6 s when they were spread evenly. With 68,000, spread evenly, it was 3.3 s in one run.
Another client, which also spread its requests more evenly, saw 2.2 s with no resync at all, and 3.5 s with redials and downloads.

**Causes.** The backlog of the first fault never drains, so clients wait 0.3 s throughout, and the next fault's backlog comes on top. Each machine's queue and the clients' TCP counters were read ten times a second, which showed four reasons.

| | cause | what changed |
|---|---|---|
| 1 | What a guest sends again after a fault left segment by segment, ahead of all new answers. | It waits its turn and merges, with new answers too: see [bug 80](80-a-simulated-network-drains-too-slowly.md). |
| 2 | It came in the order of a hash table. So a client that had waited for the whole outage might wait for the whole resend as well. | Of more than 4,096 connections, the guest answers first those that have waited longest. |
| 3 | The pace swung between 20,000 and 100,000 frames a second, about once a second, because news of a queue takes 0.1 s. The network was idle for a fifth of the time, while the backlog stayed. | For 2 s after a queue, [`Pacer`](../../src/protocol/flow/pacer.h) lets frames leave only as fast as the guest makes them. |
| 4 | With 68,000 requests a second, spread evenly, a lone primary needs 204,000 packets unless answers merge. Clients that always wait learn a long round trip, and then [a request that dies with the primary waits for their timers](84-a-lost-request-waits-for-its-clients-timer.md). | Nothing. |

The third was found with a fluid model of the queue, its probe and the clients' repeats. That swung as the lab does, and with the change its standing wait fell from 265 ms to 37. A controller with an integral term did no better there, and was not built.

These are single runs at the main load, on a host so busy that the lab's shaper often passed only 130,000 to 170,000 packets a second. In the first, the backup is killed and rejoins, with a limit of 165,000.

| | longest stall, s | median wait, ms | with a mute backup and a limit of 200,000: longest stall, s |
|---|---|---|---|
| before (`2c098f5`) | 2.1 | 151 | 2.9 |
| with the first two changes | 1.8 | 167 | 2.5 |
| with all three | 0.6 | 45 | 2.6 |

**Open.** On that host the test's own load still stalled for 4.7 s, with the first and third changes, and its resync took 19 s. Its network then carries less than a lone primary needs, and no pace can mend that.
Give each machine's network a fifth more than a lone primary needs.

The audits at the main load with that limit of 200,000 failed on that host too, with about 1% of the processor stolen. `main-mute` with seed 90103 stalled for 2.2 s before these changes and 2.1 s after, and then a resync took over 15 s.
`main-tight` with seed 954043, with only the first change, stalled for 2.7 s, and most of its resyncs took over 15 s. [Bug 67](67-a-mute-backup-stalled-a-tight-network.md) has later runs of `main-mute`.

On cores of its own, the test's load stalled for 2.1 s at `73d70db`. The resync took 2.4 s there, but it takes its packets whenever the queue dips, so clients waited 0.7 s by its end. The new backup then drained that at the cautious pace, for up to 3 s, though the network had room.
Letting a joiner forget that caution at its first checkpoint was tried. Kills 0.9 s after a join still stalled clients for 2.5 and 2.6 s, so it was not kept.

**Cost.** For 2 s after any queue of 20 ms, a backlog drains only by merging, or at 50,000 frames a second. A load that is rising just then waits too: 0.15 s, as 40,000 connections began to ask.
Each takeover walks the guest's table once more, and up to ten times more if over 4,096 clients wait.

**Tests.** `TcpResend.OfManyAnswersThoseThatHaveWaitedLongestGoFirst` in [tcp_test.cc](../../tests/guest/tcp_test.cc), and `Pacer.DoesNotFloodANetworkThatWasFullAMomentAgo` in [controller_test.cc](../../src/protocol/flow/controller_test.cc).
`TightNetwork.test_a_failover_just_after_a_resync_keeps_the_bound` in [test_tight_network.py](../../tests/system/test_tight_network.py) is still expected to fail.
