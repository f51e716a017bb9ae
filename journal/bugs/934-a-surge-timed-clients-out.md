# Bug 934: a surge timed healthy clients out

Found by: outside testing.

**How it showed.** The server set `TCP_USER_TIMEOUT` to 2 s. With no fault, 14,000 clients sent a request each, which took it 8 s, and about 6,000 of them were reset.

**Cause.** Their ACKs waited behind the other clients' requests, while the guest's clock ran. Only the timers for retransmission knew of the backlog.

**Fix.** In a batch that tells of a backlog, no connection that the server holds is given up before two minutes of checks. To count no such check at all would keep dead clients for ever under a lasting load.
To let ACKs overtake requests would not help a client whose ACK is part of its next request.

**Cost.** In a lasting backlog the server hears of a dead peer up to two minutes later than it has asked to.

**The other timers,** by reading:

| | |
|---|---|
| Keepalive | It goes through the same check, and so has the same two minutes. |
| A half-open connection, and a closed one that awaits its peer's FIN | Each is given up after a minute, so its packet would have to wait for as long. Linux gives the first up after as long, and the second has nothing left to deliver. A closed one that still sends has 15 minutes. |
| A mount's 30 s | Its signs of life [wait behind nothing](929-a-crash-trial-freed-locks.md), and reset that count too. |
| The resolver's 5 s | That is libc's own `poll`, like any timeout of the server's. An answer that waits behind a backlog is late, as on a slow network, and the lookup is repeated or fails. To stop the clock instead would stop every timer under any lasting load. |

**Test.** `Dial.AUserTimeoutWaitsForAnAckThatABacklogMayHoldButNotForEver` in [dial_test.cc](../../tests/guest/dial_test.cc).
