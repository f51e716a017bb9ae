# Bug 225: a surge costs a backup that was always far slower

Found by: a review of [the rule for load](../load-never-costs-a-copy.md).

**How it shows.** The backup's guest has always taken four times as long as its twin. The load rises beyond what it can do, and it is dropped, though no machine has changed.
So is one that is 1.5 times as slow, and has had no calm time since it joined.

**Cause.** A surge excuses a backup up to 1.5 times its usual slowness. That slowness is taken to be 1 until it has been measured, and 2 at most.
Without the cap, a backup that has begun to crawl under a light load would teach the controller that its crawl is usual, and P3 would not hold for it.

In periodic mode no twin runs, so one request that takes longer than `timing.guest_timeout_ms` passes for a hang, and costs a failover. That was seen for 64 MiB of fresh memory on crowded cores.

The script `long_mild_surge`, with storage, dropped a backup that is 30% slower in 7 of 60 seeds. That was a remnant of [bug 175](175-a-surge-costs-a-slower-backup.md).

**Fix for surges.** [A slower backup sets the pace](../a-slower-backup-sets-the-pace.md), which names the tests.

**Fix for long requests.** [One that goes on touching pages is no hang](../one-large-write-cost-a-copy.md). That entry also shows why a pure computation has no fix.

**Up to the bound.** That proof covers only what outlasts the bound, but the failover came after 0.5 s. A held guest that has a processor, and no twin that runs, now gets 750 ms at its cut, so about 0.9 s in all.
It can't have more: requests die with a primary that is put out, clients repeat them at 1.4 s and then only at 3, and a failed call to etcd and the takeover need 0.4 s. A real spin is found 450 ms later for it.
The tests are `PeriodicRequestThatComputes` in [triage_test.cc](../../src/protocol/roles/triage_test.cc).

The test of what is still open is in [tests/system/test_heavy_writing.py](../../tests/system/test_heavy_writing.py).
