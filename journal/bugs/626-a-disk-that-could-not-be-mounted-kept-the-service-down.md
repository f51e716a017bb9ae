# Bug 626: a disk that could not be mounted kept the service down

Found by: outside testing.

**How it showed.** After a power cut one disk could not be mounted. `abreast` exited there, and the sound machine waited for its word for ever.

**Cause.** The store's folder had to be made when the process started.

**Fix.** A folder that can't be made or opened is a failing disk, and is tried again like one. [A machine that can't serve says so](../one-judge-of-the-latest-state.md#a-machine-that-cant-serve-says-so).

**Test.** `test_one_that_cannot_be_mounted_keeps_nobody_waiting` in [test_bad_disks.py](../../tests/system/test_bad_disks.py).
