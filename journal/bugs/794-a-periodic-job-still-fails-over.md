# Bug 794: a periodic job still fails over

Found by: a review of the fix of [bug 603](603-a-periodic-job-passes-for-a-hang.md).

**How it showed.** As that bug, if an idle thread waited at another address in each twin.

**Cause.** The twins' digests then never agree, so the twin is never brought into step. A digest that forgave more would [copy more hangs](793-a-hang-at-a-descriptor-is-copied.md).

**Fix.** What cost the failover was the hold at a cut, and a cut for the disks overwrites nothing. So once the twin has finished a long job, the primary may compute alone for twice the length of the twin's longest, and is not held.
Its cuts are [in doubt](06-a-deadlock-was-copied-over-the-healthy-twin.md#doubt-never-overwrites) meanwhile: the disks take them, and the twin doesn't.

| also considered | why not |
|---|---|
| To hold the guest for 0.1 s first, as an earlier attempt did | It shows nothing, and all output waits. |
| Never to guard a cut for the disks | A thread that spins on the primary alone would stay on both disks for good. |

**Cost.** In a server with such jobs, a real hang can be on the disks for that long, so a power cut just then keeps it.

**What is left.** An answer may differ while only the primary is at its job. If the job then lasts for another 300 ms, the backup takes over. The twin stands at the cut, so nothing tells that job from a hang, as in [bug 225](../one-large-write-cost-a-copy.md#a-long-request-in-periodic-mode-6).
Each install brings the twins into step, so that takes a server whose answers differ only rarely.

**Tests.** `Drift.OfAJobsTimerCostsNoFailover` and `EarlyJob` in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc).
