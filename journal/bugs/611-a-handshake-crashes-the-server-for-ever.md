# Bug 611: a handshake crashes the server for ever

Found by: outside testing.

**How it showed.** A server crashed as it accepted one client, and again after each return.

**Cause.** A packet with no payload was no suspect, but the ACK that ends a handshake is one.

**Fix.** In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) every packet is a suspect.

**Test.** `test_a_client_whose_handshake_crashes_the_server_is_reset` in [test_crashes.py](../../tests/system/test_crashes.py).
