# Bug 112: `create` named a fleet's machine that had meanwhile taken another place

Found by: a tester of this round.

**How it showed.** After a power cut, `create --discard-state` was run for each service in turn. It succeeded, but one service stayed down, waiting for a machine that was another's backup.

**Cause.** The command checked that its machine was a spare before it looked for signs of life, which takes seconds, and not after.

**Fix.** It checks again just before it writes the record. For the few milliseconds that are left, the fleet's status says to create the service again on a spare.

**Cost.** None.

**Test.** `test_create_is_refused_on_a_spare_that_takes_a_place_meanwhile` in [test_fleet.py](../../tests/system/test_fleet.py).
