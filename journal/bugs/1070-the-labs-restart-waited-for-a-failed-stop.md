# Bug 1070: the lab's `restart` waited for ever for a stop that had failed

Found by: outside testing.

**How it showed.** After `kill arbiter` and `stop all`, the lab's `restart` booted nothing, not even etcd, however often it was given. The product was not at fault.

**Cause.** `restart` waited until every machine had ended. Without etcd `abreast stop` fails, and none does.

**Fix.** It waits for the command, and for the machines only if that has succeeded.

**Test.** `test_and_boots_etcd_after_a_stop_that_has_failed_without_it` in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
