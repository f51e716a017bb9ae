# Bug 682: the server's connections to itself differed from Linux's

Found by: outside testing.

**How it showed.** On the loopback, `shutdown(SHUT_RDWR)` gave no `POLLHUP`. And a connected UDP socket that had sent to another, closed port failed its next `send`.

**Cause.** A hang-up took the other end's shutdown, and never the socket's own of its reading. A closed port was reported whether or not it was the socket's peer.

**Fix.** Both are as on Linux.

**Not followed up.** Seen once each: `getpeername` and `shutdown` succeeded in TIME_WAIT and after a loopback reset, and a loopback reset after a FIN gave `ECONNRESET`.

**Test.** [small_differences.cc](../../tests/guest/small_differences.cc), in a guest and on Linux.
