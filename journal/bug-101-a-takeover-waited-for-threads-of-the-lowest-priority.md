# Bug 101: a takeover just after a join waited for threads of the lowest priority

Found by: a system test, `test_failovers_need_only_two_members`, on a machine with four runnable threads for each core.

**How it showed.** The primary was killed 0.25 s after its backup had joined. That took over in time, and its main loop was then blocked for 1.2 s, neither running nor waiting for a processor. Clients stalled for 3.4 s.

**Cause.** By reading, since it showed only once: a takeover stops tracking writes, which destroyed the `Populator`, and so waited for its threads. They run at nice 19, and are still at work just after a join.

**Fix.** The main loop only tells them to stop. The next resync's thread waits for them.

**Cost.** None.

**Test.** `StopsWithoutWaitingForThePiecesUnderWay` in [populator_test.cc](../src/io/dirty/populator_test.cc) shows only that stopping doesn't wait. No test starves those threads on purpose.
