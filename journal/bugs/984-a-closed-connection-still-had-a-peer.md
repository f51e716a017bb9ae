# Bug 984: after both FINs, a connection still had a peer

Found by: outside testing, with random calls on a guest's socket and on Linux's.

**How it showed.** The server shut its side, and the peer sent its FIN. `getpeername` and `shutdown` then succeeded, where Linux gives `ENOTCONN`: 31 times in two runs. No harm was seen.

**Cause.** A connection counted as connected for as long as it had a control block. In TIME_WAIT it still has one. Linux closes the socket then, and keeps the tuple apart from it.

**Fix.** TIME_WAIT is not connected, and `shutdown` asks the same question as `getpeername`.
A connection from the server to itself had the same mistake, and more: it stayed connected even after a reset. It now ends with a reset, or with both FINs.

**Tests.** `IsNotConnectedAfterBothFins` in [dial_test.cc](../../tests/guest/dial_test.cc), and `fins` and `reset` in [network_checks.cc](../../tests/guest/network_checks.cc), which run on Linux too.
