# Bug 786: the key could not be changed on two machines that pause when alone

Fixed. Found by: a tester.

**How it showed.** [The steps](../../docs/storage.md#turning-it-on-or-off) let a store be removed only once its disk no longer counts. With `when_alone = "pause"` and no spare, it went on counting.

**Cause.** The step was wrong. A disk is struck so that answers can leave without it, and a primary that pauses lets none leave. To strike it all the same would give up a sound copy at each such stop.

**Fix.** The step now asks, in that case, that the other machine is the primary and its own disk counts. No code changed.

**Test.** `test_the_key_is_changed_on_two_machines_that_pause_when_alone` in [test_power_cuts.py](../../tests/system/test_power_cuts.py) follows the new step, and then cuts the power.
