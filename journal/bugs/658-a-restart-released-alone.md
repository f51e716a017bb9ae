# Bug 658: a restart released alone

**Found by** outside testing.

**How it showed.** A restart of three machines caused a chain of takeovers, and the last answered alone.

**Cause.** Each read the order at its own time, and ended its guest at once.

**Fix.** A replica first writes nothing to etcd for 0.8 s, by when all have read the order. Since [bug 1110](1110-a-restart-waited-for-a-dead-spare.md) it holds back only changes of the record.

**Test.** `test_no_replica_takes_over_from_one_that_has_obeyed_first`, in [test_restart.py](../../tests/system/test_restart.py).
Machines that start together read at nearly the same moments, so at first it met the race only by chance. It now stops all three, and lets them go a third of a period apart. With no quiet time, its first restart then took four epochs.
