# Bug 106: a sudden queue passed for a primary's loss of frames

Found by: a fresh seed of the simulator, overload 163218648142278, which failed `blame`.

**How it showed.** With the fast profile, both machines' networks became full at once. The primary said that its network was losing frames, and the backup took over, though it could do no better. Nothing was lost.

**Cause.** Behind a queue that grows, the gateway's answers come further apart than the probes, just as when some are lost. [`QueueProbe`](../../src/protocol/health/queue_probe.h) tells the two apart, but its requests
are in the service's name, and so need a lease. Here the queue had ended the lease before any request had met it.

**Fix.** While the primary can't time the gateway, the other probes' answers do. Nothing says which probe each is for, but it took at least the time since the latest. Under loss the answers that do come are as prompt as ever, and behind a queue most are not.

The link's round trip would have been simpler to go by. But loss lengthens that too, and a primary that loses frames would then put out its healthy backup.

**Cost.** None was measured. A gateway that is over 7 ms away gives no such sign.

**Test.** `PrimaryWithoutLease` in [gateway_probe_test.cc](../../src/protocol/health/gateway_probe_test.cc). The seed passes too.
