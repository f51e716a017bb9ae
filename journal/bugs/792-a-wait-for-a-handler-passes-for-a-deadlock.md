# Bug 792: a wait for a handler passes for a deadlock

Found by: a review of the fix of [bug 619](619-a-wait-for-a-file-passes-for-a-deadlock.md).

**How it showed.** A server with one thread waited at a pipe or a semaphore, for its handler of SIGUSR1. Both guests were ended as deadlocked, and the client was reset.

**Cause.** Handlers were not counted among what can wake a server.

**Fix.** If the server has a handler for a signal that an operator can give, only a deadlock of mutexes counts as a crash. The price: any other real deadlock of such a server is kept, as on Linux, until `abreast restart`.

**Test.** `test_a_wait_that_the_outside_can_end_is_no_deadlock` in [test_crashes.py](../../tests/system/test_crashes.py).
