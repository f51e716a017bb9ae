# Bug 627: a struck disk kept the service down

Found by: outside testing.

**How it showed.** The backup's disk had failed or hung, and was struck. After a crash of the server the sound machine waited for ever, while the other looked at its disk.

**Cause.** A store that could not be opened never gave a result, and its machine stayed undecided.

**Fix.** [A machine that can't serve says so](../one-judge-of-the-latest-state.md#a-machine-that-cant-serve-says-so).

**Test.** `test_nor_one_that_was_struck_for_its_errors` in [test_bad_disks.py](../../tests/system/test_bad_disks.py). The next test there has the hang.
