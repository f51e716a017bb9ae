# A joiner was enrolled before its open files were checked

**How it showed.** A lone primary that had been asked to stop handed over to a machine that lacked one of the server's open files, and ended. The server's reads then gave `EIO`. In periodic mode such a machine was `protected` for good.

**Cause.** A joiner confirms its first checkpoint before its guest has looked at the open files, and the primary enrolled it on that. In periodic mode the backup's guest never runs, and so never looked.

**Fix.** The parked guest looks as part of the first install, in either mode, and the primary enrols a joiner only once that has said that the install is over. A backup that knows itself to be no twin is never ready for a switchover.

**Cost.** A join takes up to one heartbeat longer. The host and the runtime share one more word.

**Test.** `UnlikeJoiner` in [test_last_copy.py](../tests/system/test_last_copy.py), and the simulator, with the planted bug `joiner_enrolled_unchecked`.

Found by: a tester of this round.
