# Bug 1106: a connection to itself ended unlike Linux's

Found by: outside testing, with random calls on both ends of a loopback connection, in a guest and on Linux.

**How it showed.** 313 of 3,000 sequences of nine calls differed. `SO_ERROR` gave 0 after a reset. A reset after a FIN gave `ECONNRESET`, where Linux has the end of the file, or `EPIPE`. An end that was shut both ways still took bytes. No harm to a real server was seen.

**Cause.** The two ends were a Unix socket's, with corrections for TCP added one by one, the last for [bug 984](984-a-closed-connection-still-had-a-peer.md). An end learnt of a reset only in the calls that remembered to look.

**Fix.** The pipe now carries only the bytes. Each end has TCP's own few flags, and the other end gives it a FIN or a reset at once. Of 9,000 sequences, one then differed: Linux had not yet delivered the last of three small writes.

**Test.** `errors` in [network_checks.cc](../../tests/guest/network_checks.cc), which runs on Linux too.
