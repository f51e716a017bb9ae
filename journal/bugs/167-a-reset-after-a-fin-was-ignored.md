# Bug 167: a RST with the number of the client's FIN was ignored

Found by: outside testing.

**How it showed.** A client sent its FIN, and then aborted with a RST that bore the FIN's own number, as Apple's stacks do. The server took it for half closed until it next wrote.

**Cause.** The guest kept strictly to RFC 5961, and Linux makes allowances for real clients.

**Fix.** The guest makes four of them.

- A RST may have the number of the client's FIN.
- Or that of the end of what the client has sent beyond a gap, if it permits SACK.
- A FIN is taken though the window is shut.
- A timestamp of 0 doesn't start the client's clock, since some stacks send that in their handshake.

**Test.** The tests whose names begin with `May` in [real_clients_test.cc](../../tests/guest/real_clients_test.cc).
