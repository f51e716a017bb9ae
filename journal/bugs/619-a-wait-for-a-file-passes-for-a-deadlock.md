# Bug 619: a wait for a file passes for a deadlock

Found by: outside testing.

**How it showed.** A server with one thread blocked in a `read` of `inotify` or of a `signalfd`. Both guests were ended as deadlocked, and the waiting client was reset.

**Cause.** Only locks and waits for signals were known as waits that the outside can end.

**Fix.** Each kind of file says whether the outside can make it ready, in a `switch` that a new kind must join.

That left [bug 792](792-a-wait-for-a-handler-passes-for-a-deadlock.md).

**Test.** `test_a_wait_that_the_outside_can_end_is_no_deadlock` in [test_crashes.py](../../tests/system/test_crashes.py).
