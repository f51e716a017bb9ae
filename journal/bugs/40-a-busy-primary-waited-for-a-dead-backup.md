# A primary with a busy thread waited for ever for a dead backup

**How it showed.** One kill of the backup stopped Redis with `io-threads 2` for good. That Redis also failed over with no fault.

**Cause.** A guest with more busy threads than its twin is held at its cut, where its time stands still, so a thread that spins until it is told to stop never does. It then counted as stuck, and a stuck primary never dropped a backup. Neither wait had a deadline. Redis's helper thread starts and stops spinning at other moments in twins, so it passed for a hang.

**Fix.** The hold ends 500 ms after the backup was asked to take over, and a sick primary drops a dead backup after 600 ms: see [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md). A guest may also pass a cut with as many busy threads as its twin has had in the last second, unless it had already had more than the twin for 100 ms.

In periodic mode there is no twin to compare with, and a tester still saw that Redis fail over. There a busy thread is no longer counted if it was last woken from a mutex, and has answered a client since. In lockstep the parked helper counts as [a wait for a mutex](06-a-deadlock-was-copied-over-the-healthy-twin.md), so the twins' counts are equal whichever of them spins.

That held only for one helper, since all waits for mutexes together counted as one. With `io-threads 4` on several cores, three helpers spun on the primary and were parked in its twin, and it failed over in 5 of 7 runs. Now each parked helper counts, which is a thread that has never waited for anything but mutexes. Counting each mutex was tried first, and would have failed over any server whose twins race for several.

**Cost.** A thread that really hangs is copied to the backup if that can't take over in time, or if it hangs just at a cut, within a second of a busy thread in the twin.

**Test.** `ThatAreParkedAtAMutexEachCountAsIfTheySpun` in [`threads_test.cc`](../../tests/guest/threads_test.cc). `PrimaryThatIsHeldAtACutStillDropsADeadBackup` and `HelperThreadThatHasJustSpunInTheTwinTooIsNoHang` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc). `test_helper_threads_that_spin_cost_no_failover_in_periodic_mode` in [`test_redis.py`](../../tests/system/test_redis.py).

Found by: outside testing.
