# Bug 658: a restart released alone

**Found by** outside testing.

**How it showed.** A restart of three machines caused a chain of takeovers, and the last answered alone.

**Cause.** Each read the order at its own time, and ended its guest at once.

**Fix.** A replica first writes nothing to etcd for 0.8 s, by when all have read the order.

**Test.** `test_no_replica_takes_over_from_one_that_has_obeyed_first`, in [test_restart.py](../tests/system/test_restart.py).
