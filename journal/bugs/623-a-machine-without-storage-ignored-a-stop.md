# Bug 623: a machine without storage ignored a stop

Found by: outside testing.

**How it showed.** While storage was being turned on, `abreast stop` ended only the primary. The backup took over and struck the only disk, and the state was lost when its machine was switched off.

**Cause.** Only a machine with storage read the order.

**Fix.** Every machine reads it. None obeys while the record lists no disk, since ending would then lose the state.

**Test.** `test_it_stops_with_the_rest` in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
