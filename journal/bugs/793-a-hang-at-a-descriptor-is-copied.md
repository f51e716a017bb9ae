# Bug 793: a hang at a descriptor is copied

Found by: a review of the fix of [bug 602](602-a-drifted-twin-stalls-a-takeover.md), before its release.

**How it showed.** A worker that takes its jobs from a pipe hung at an `eventfd`, on the primary alone. After another thread's long job the twin was overwritten, and the next request was never answered.

**Cause.** The digest of the threads' waits knew only futexes. By reading, it also missed a lost wake-up, after which a thread waits just where its twin does.

**Fix.** The digest has everything that a thread can wait for, and the number of times that one thread has woken another, but for mutexes. Twins that race differ in that number too, and then keep their drift.

**Test.** `test_nor_is_a_missed_wake_up` in [test_threads.py](../../tests/system/test_threads.py).
