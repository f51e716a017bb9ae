# Bug 1031: `stop` hid an order to restart

**Found by** outside testing.

**How it showed.** `restart` and `stop` were given at about the same time. `stop` said that the service "carries on", but its next start began the server anew.

**Cause.** An order to restart stands until it is carried out, so that it reaches a service that is down. `stop` didn't look at it.

**Fix.** `stop` says that the order stands. Withdrawing it would have made the word of `restart` false instead, which has told its operator the same.

**Test.** `test_it_says_so_if_an_order_to_restart_stands`, in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
