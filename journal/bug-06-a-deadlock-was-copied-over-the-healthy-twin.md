# A deadlock on the primary alone was copied over its healthy twin

**How it showed.** The missing answer passed for a miscompare, and the checkpoint put the deadlock into both replicas. Nobody was answered again, while the status said `protected`.

**Cause.** Only threads that compute counted as runaways. One that waits looked idle.

**Fix.** The guest knows a futex that is a held mutex by glibc's layout. Each circle of threads that wait for each other's mutexes counts as a runaway. In lockstep so does any untimed wait for a mutex, once however many there are, which finds a forgotten unlock too. A primary with more runaways than its twin is not copied, and steps down.

**Open:** waits for anything else (a condition variable, a semaphore, a read-write lock) name no owner, and are how healthy threads idle. Twins that race differ in those for no fault, so they are not counted, and a hang of that kind is still copied. A tester found two more that are: a deadlock that closes only after the checkpoint which its missing answer caused, and in periodic mode one within [bug 42](bug-42-a-long-request-caused-one-failover-after-another.md)'s minute.

**Cost.** A twin that has itself waited for a mutex in the last second hides a forgotten unlock, though not a circle. A rare wait that outlasts a cut on the primary alone costs a failover. Batches have one more flag.

**Test.** `test_so_does_one_that_deadlocks` and `test_and_one_that_has_forgotten_to_unlock_a_mutex` in [`test_threads.py`](../tests/system/test_threads.py). `test_and_one_whose_thread_has_missed_its_wake_up` there is expected to fail.

Found by: outside testing.
