# A joiner was enrolled before its open files were checked

**How it showed.** A lone primary that had been asked to stop handed over to a machine that lacked one of the server's open files, and ended. The server's reads then gave `EIO`. In periodic mode such a machine was `protected` for good.

**Cause.** A joiner confirms its first checkpoint before its guest has looked at the open files, and the primary enrolled it on that. In periodic mode the backup's guest never runs, and so never looked.

**Fix.** The parked guest looks as part of the first install, in either mode. A backup that knows itself to be no twin asks to be dropped, and is never ready for a switchover.

The primary enrols a joiner only on an ack which says that its first install is over. That same ack carries the verdict, so a machine that lacks a file is never in the record, and no failover can reach it.

**Cost.** A pair is protected later, by the first install and up to one heartbeat. No message has changed. The host and the runtime share one more word.

**Test.** `UnlikeJoiner` in [test_last_copy.py](../../tests/system/test_last_copy.py); `JoinerStaysOutOfTheRecordUntilItHasCheckedItsFiles` in [node_test.cc](../../src/protocol/roles/node_test.cc); the simulator, with `sim_catches_joiner_enrolled_unchecked`.

Found by: a tester of this round.
