# Bug 101: a takeover just after a join waited for threads of the lowest priority

Found by: a system test, `test_failovers_need_only_two_members`, on a machine with four runnable threads for each core.

**How it showed.** The primary was killed 0.25 s after its backup had joined. That took over in time, and its main loop was then blocked for 1.2 s, neither running nor waiting for a processor. Clients stalled for 3.4 s.

**Cause.** By reading, since it showed only once: a takeover stops tracking writes, which destroyed the `Populator`, and so waited for its threads. They run at nice 19, and are still at work just after a join.

**Fix.** The main loop only tells them to stop. The next resync's thread waits for them.

A tester of this round then found them at work for over 20 s after the join, on busy cores. They held the lock of `abreast`'s address space, for `MADV_POPULATE_WRITE`, and a backup's main loop waited 133 ms in `munmap`.
So they now touch each page instead, as they already did in the shadow. They begin no further piece once a joiner has installed its first checkpoint, or a primary has copied its image.

**Cost.** Touching is slower, and a backup whose threads were cut short takes more faults at first.

**Test.** [test_joiners.py](../../tests/system/test_joiners.py) starves a joiner's threads. `StopsWithoutWaitingForThePiecesUnderWay` in [populator_test.cc](../../src/io/dirty/populator_test.cc) shows that stopping doesn't wait, and `NothingOfTheResyncGoesOnOnceClientsWaitForTheJoiner` in [image_sender_test.cc](../../src/protocol/checkpoint/image_sender_test.cc) that both replicas' are told to stop.
