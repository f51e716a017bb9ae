# A joiner was enrolled before its open files were checked

**How it showed.** A lone primary that had been asked to stop handed over to a machine that lacked one of the server's open files, and ended. The server's reads then gave `EIO`. In periodic mode such a machine was `protected` for good.

**Cause.** A joiner confirms its first checkpoint before its guest has looked at the open files, and the primary enrolled it on that. In periodic mode the backup's guest never runs, and so never looked.

**Fix.** The parked guest looks as part of the first install, in either mode. A backup that knows itself to be no twin asks to be dropped, and is never ready for a switchover.

**Still open.** The joiner is enrolled while it looks, so a failover in that moment can still reach it. The cure is for the primary to wait for an ack in which the first install is over. That changes the protocol, and has not been through the simulator.

**Cost.** The host and the runtime share one more word.

**Test.** `UnlikeJoiner` in [test_last_copy.py](../tests/system/test_last_copy.py).

Found by: a tester of this round.
