# Bug 603: a periodic job passes for a hang

Found by: outside testing.

**How it showed.** A thread that slept for 2 s and then computed for 1 s made a healthy pair fail over every 4 to 7 s.

**Cause.** The job ends at other stamps in the twins, so their sleeps end apart. Checkpoints for the disks don't overwrite the twin, so that added up. Once the primary began 100 ms early it was held at a cut, where time stands still, so its twin could never begin and excuse it.

**Fix.** When both twins have finished a computation of over 0.2 s, the twin is overwritten, on the same condition as for [drift](602-a-drifted-twin-stalls-a-takeover.md). That alone would leave a long job that ends half a second later on the primary. So the primary's may take twice as long as its twin's did.

Not built: to leave cuts for the disks unguarded. A hang would then reach both disks, and the first miscompare would still cost a failover.

**Test.** `test_a_job_that_ends_later_on_the_primary_and_then_sleeps_costs_no_failover` in [test_threads.py](../../tests/system/test_threads.py), and the last in [runaway_guard_test.cc](../../src/protocol/guards/runaway_guard_test.cc).
