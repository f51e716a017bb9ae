# Bug 628: a damaged copy of the program kept the service down

Found by: outside testing.

**How it showed.** After a deploy and a power cut, one machine's copy of the server's program had a bad block. The sound machine said for ever that the other was bringing the service back.

**Cause.** A machine testified to what its store had, whether or not it could load that.

**Fix.** [A machine that can't serve says so](../one-judge-of-the-latest-state.md#a-machine-that-cant-serve-says-so).

**Test.** `test_nor_a_damaged_copy_of_the_servers_program` in [test_bad_disks.py](../../tests/system/test_bad_disks.py).
