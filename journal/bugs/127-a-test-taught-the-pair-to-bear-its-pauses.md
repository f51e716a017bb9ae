# Bug 127: a test taught the pair to bear its pauses

Found by: a run of `./run test`.

**How it showed.** `test_false_alarms_of_the_fast_profile_cost_no_answer` found that its freezes had raised no alarm, in 9 of 35 runs with six labs on 16 cores.

**Cause.** The test's. It froze the primary for 22, 28 and 45 ms, against a timeout of 18. But since [bug 7](07-false-alarms-cost-the-backup-again-and-again.md) a pair bears a silence half as long again as its longest pause.
A freeze of 28 ms that lasted for 30 thus had it bear the one of 45. So did any pause of the host's making.

**Fix.** Each freeze is 4, 10 or 27 ms longer than the pair may bear by then, which the test works out from the pauses in the logs. Of a backup whose kernel answers, that is 400 ms. So machines again wake around the swap that replaces them, which is what it is for.
It still demands an alarm from those, and two in all. The primary's freezes are also 1.1 s apart, for [bug 126](126-tests-demanded-the-bound-where-nothing-promises-it.md)'s reason: takeovers had come 0.9 s apart.

**Cost.** The test takes several seconds longer.

**Test.** The same, in [test_failover.py](../../tests/system/test_failover.py).
