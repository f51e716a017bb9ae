# Bug 794: a periodic job still fails over

Found by: a review of the fix of [bug 603](bug-603-a-periodic-job-passes-for-a-hang.md).

**How it showed.** As that bug, if an idle thread waited at another address in each twin.

**Cause.** The twins' digests then never agree, so the twin is never brought into step. A digest that forgave more would [copy more hangs](bug-793-a-hang-at-a-descriptor-is-copied.md).

**Open.** One fix was built. A primary that had been held at a cut for 0.1 s went on for twice the length of its twin's last long job, if no output differed. Its cuts were marked meanwhile, and the backup took over sooner than install one.
In one run of 60 s there was then no failover, and the longest wait was 0.24 s. It is not merged, since it changes when any hang is found, and has not been through the tests of other servers. It also lets a real hang reach the disks for that long.

A job that begins at fixed times is not affected.

**Test.** `Drift.OfAJobsTimerCostsNoFailover` in [answer_guard_test.cc](../src/protocol/replica/answer_guard_test.cc) is expected to fail.
