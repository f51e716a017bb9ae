# Bug 69: a fault just after a resync stalls clients for too long

Found by: outside testing.

**How it shows.** Near the capacity of machines that carry 200,000 packets a second, a fault that comes just as the pair is protected again stalls clients for 2.3 to 3.3 s.
With the main load's 60,000 requests a second it was 0.5 s, and 0.6 s when they were spread evenly. With 68,000, spread evenly, it was 3.3 s in one run.
Another client, which also spread its requests more evenly, saw 2.2 s with no resync at all, and 3.5 s with redials and downloads.

**Cause.** A lone primary then needs about 96% of its packets, and [answers that wait](a-backlog-waits-where-it-merges.md) hardly merge, since few share a connection. So the backlog of the first fault never quite drains:
clients wait 0.3 s throughout. A joiner is admitted after 4 s all the same. Its first cut has the guests send all that backlog again, and the next fault's backlog comes on top, with 4% of the network to drain both.

**Open.** No fix was built. To keep the joiner out until the backlog has gone would leave the state with one copy for good, which is worse. A fix would have to make a lone primary need fewer packets, or hand its backlog to the joiner without a resend.
Until then, give each machine's network a fifth more than a lone primary needs.

**Test.** `TightNetwork.test_a_failover_just_after_a_resync_keeps_the_bound` in [test_tight_network.py](../tests/system/test_tight_network.py), which is expected to fail. It gave 3.6 s, but may show only in some runs.
