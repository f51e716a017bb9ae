# Bug 890: a standing backlog kept the spare cold

Found by: running the warm spare's tests with the default storage.

**How it showed.** Most tests of `./run test --stored VerifiedWarmSpare` waited 20 s in vain for a warm spare. A failure would then have left one copy, beside a sound spare and an idle network.

**Cause.** The controller stopped the spare's feed whenever clients waited for 120 ms, or a guest was 8 ms behind, whatever they waited for. It took every backlog for one that passes.
There each checkpoint paused the guest for about 160 ms, so the backlog stood. An overloaded guest or a crowded host does the same.
A spare that was already warm fell behind for as long as the backlog lasted: see [bug 604](604-the-main-load-has-no-slack-for-a-crowded-host.md).

**Fix.** The feed stops only for what it takes from clients, which is room on the network: while packets queue for 4 ms, or while a network that was just congested has left a backlog.
The second is there because the pace of answers keeps a full network's queue short for moments.

| not chosen, and not tried | why |
|---|---|
| Stop for any backlog, but only for its first second. | A failing machine makes a backlog just before it is put out. So the spare would trail furthest when it is needed. |
| Feed for half of the time during a backlog. | A backup that is leaving waits for its spare only while the feed runs, so it would leave at the first pause. |

**Cost.** The feed's thread now runs on the backup during an overload. It has the policy `SCHED_BATCH`, so it preempts nobody on waking. But on a backup with no idle core it takes its share, and the pair carries less.

**Test.** `SpareIsFedThoughCheckpointsOrTheGuestKeepClientsWaiting` in [controller_test.cc](../../src/protocol/flow/controller_test.cc), and the tests that found it, unchanged.
