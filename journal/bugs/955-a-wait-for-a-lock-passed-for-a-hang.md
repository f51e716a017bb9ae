# Bug 955: a wait for another program's lock passed for a hang

Found by: outside testing, of [the fix of bug 741](741-locks-on-the-machines-files-exclude-nobody.md).

**How it showed.** A program on the primary's machine held a file's lock for a second, while the server waited for it. The healthy primary was replaced.

**Cause.** The twin got the lock on its own machine and answered, so the primary seemed to leave its client waiting.

**Fix.** That wait counts as a paused call, like the wait for a file that only one disk has.

**Test.** `test_a_wait_for_a_lock_that_only_the_primarys_machine_has_is_no_hang` in [test_volumes.py](../../tests/system/test_volumes.py).
