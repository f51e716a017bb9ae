# Bug 787: a second create replaced a living service

**Found by** a tester of the operator's commands.

**How it showed.** Two `create --discard-state --yes` at once both succeeded, and the later ended the pair of the earlier.

**Cause.** The record to replace was read after the check for life.

**Fix.** It is read before, so the swap fails if anything has happened since.

**Test.** `test_one_that_was_held_up_leaves_the_service_that_another_has_created`, in [test_create.py](../../tests/system/test_create.py).
