# Bug 126: tests of the warm spare demanded the bound where nothing promises it

Found by: runs of `./run test`.

**How it showed.** `test_one_that_slept_through_another_pair_is_not_believed` failed three runs of the suite, in the two whose logs were kept with stalls of 2,059 and 2,050 ms.
No connection was reset, and no answer was wrong.

**Cause.** The test's, twice over. [P3](../../docs/promises.md) excludes both.

- It killed two primaries as quickly as a spare could join, and the takeovers came 1.04 and 1.12 s apart. A dial that lost its SYN to the first lost the repeat, 1.02 s later, to the second.
  That is inferred from the logs' times, and is [what the schedules once did](../fault-tests.md#a-dial-that-two-faults-hit).
- It ran with `verify = true`, under which every checkpoint holds output while the whole image is sent. On crowded cores that takes 0.5 to 0.9 s, and clients wait for several in a row.
  With the failovers further apart, 3 of 45 runs of such tests still stalled for 2.0 to 3.8 s.

**Fix.** Each test runs twice. With `verify` it has its old timing, and is held to everything but the 2 s. Without, it is held to those too, and two failovers are at least 1.1 s apart.
Since that delays a kill that came straight after a join, a new test makes that kill.

**Cost.** Six more tests of about 10 s. No test now bounds a stall of this image under `verify`.

**Test.** The same, in [test_warm_spare.py](../../tests/system/test_warm_spare.py).
