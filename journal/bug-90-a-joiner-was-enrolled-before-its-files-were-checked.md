# A joiner was enrolled before its open files were checked

**How it showed.** A lone primary that had been asked to stop handed over to a machine that lacked one of the server's open files, and ended. The server's reads then gave `EIO`. In periodic mode such a machine was `protected` for good.

**Cause.** A joiner confirms its first checkpoint before its guest has looked at the open files, and the primary enrolled it on that. In periodic mode the backup's guest never runs, and so never looked.

**Fix.** Open.

**Cost.** None yet.

**Test.** `UnlikeJoiner` in [test_last_copy.py](../tests/system/test_last_copy.py).

Found by: a tester of this round.
