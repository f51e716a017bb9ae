# Bug 68: a resync trickled behind its primary's own queue

Found by: outside testing.

**How it showed.** On machines that carry 165,000 packets a second, at the main load, 128 MiB took half a minute to copy. Two audits failed on it.

**Cause.** A lone primary needs 169,000 packets a second, and either machine of a pair 126,000. So a queue of 12 ms stands until a backup has joined. That queue throttled the resync that would end it, to 64 KiB in 28 ms.

**Fix.** The throttle has two steps. For each 500 ms that a harmless queue stands, the resync's share doubles, up to eight times. Once clients wait 80 ms, for the queue and the pace together, it falls back to the trickle at once.
The room comes from answers that [merge while they wait](../a-backlog-waits-where-it-merges.md). Letting the share grow without a bound had been tried, and stalled clients for 1.8 s.
The first version grew behind any queue, and failed the test in which a stranger's traffic makes one. So it now takes a service that is busy enough to have made the queue itself.

The same pair was then protected after 6.8 s, with a longest stall of 0.5 s, which the backup's kill made.

**Cost.** On such a network clients wait longer during a resync: the median was 34 ms. A resync still gets no more than the network can spare, so 4 GiB would take minutes there.
Where clients have a backlog that never drains, as in [bug 69](69-a-fault-just-after-a-resync-stalls-too-long.md), it still trickles: 128 MiB took 18 s.

**Tests.** `ThrottledResync` in [image_sender_test.cc](../../src/protocol/checkpoint/image_sender_test.cc), and `ControllerTest.ResyncGivesWayAltogetherOnlyOnceClientsWaitLong` in [controller_test.cc](../../src/protocol/flow/controller_test.cc).
