# Bug 225: a surge costs a backup that was always far slower

Found by: a review of [the rule for load](load-never-costs-a-copy.md).

**How it shows.** The backup's guest has always taken four times as long as its twin. The load rises beyond what it can do, and it is dropped, though no machine has changed.
So is one that is 1.5 times as slow, and has had no calm time since it joined.

**Cause.** A surge excuses a backup up to 1.5 times its usual slowness. That slowness is taken to be 1 until it has been measured, and 2 at most.
Without the cap, a backup that has begun to crawl under a light load would teach the controller that its crawl is usual, and P3 would not hold for it.

In periodic mode no twin runs, so one request that takes longer than `timing.guest_timeout_ms` passes for a hang, and costs a failover. That was seen for 64 MiB of fresh memory on crowded cores.

The script `long_mild_surge`, with storage, drops a backup that is 30% slower in 7 of 60 seeds. That is a remnant of [bug 175](bug-175-a-surge-costs-a-slower-backup.md). It was not traced. By reading, a surge excuses the backup only while input waits too, and under a mild one the strain adds up between those spells.

**Test.** `HoweverMuchSlowerItAlwaysWas` in [controller_test.cc](../src/protocol/flow/controller_test.cc) is expected to fail.
