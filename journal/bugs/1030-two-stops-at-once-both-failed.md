# Bug 1030: two stops at once both failed

**Found by** outside testing.

**How it showed.** Both said that a machine "may still be running", though all had ended.

**Cause.** The second order overwrote the first in etcd, so some machines confirmed one and some the other. Each command counted only its own, and asked whether anything still ran only if it had counted none.

**Fix.** A command counts any confirmation that is new since it began. It also succeeds once every known machine refuses connections, whatever it has counted.

**Test.** `test_two_stops_succeed_though_the_machines_take_different_orders`, in [test_power_cuts.py](../../tests/system/test_power_cuts.py). It pauses the spare through the first order.
