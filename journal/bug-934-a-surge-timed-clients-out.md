# Bug 934: a surge timed healthy clients out

Found by: outside testing.

**How it showed.** The server set `TCP_USER_TIMEOUT` to 2 s. With no fault, 14,000 clients sent a request each, which took it 8 s, and about 6,000 of them were reset.

**Cause.** Their ACKs waited behind the other clients' requests, while the guest's clock ran. Only the timers for retransmission knew of the backlog.

**Fix.** In a batch that tells of a backlog, no connection that the server holds is given up before two minutes of checks. To count no such check at all would keep dead clients for ever under a lasting load.
To let ACKs overtake requests would not help a client whose ACK is part of its next request.

**Cost.** In a lasting backlog the server hears of a dead peer up to two minutes later than it has asked to.

**Test.** `Dial.AUserTimeoutWaitsForAnAckThatABacklogMayHoldButNotForEver` in [dial_test.cc](../tests/guest/dial_test.cc).
