# Bug 928: a dial ignored its sentence

Found by: outside testing.

**How it showed.** A gateway crashed just after `connect` had returned. The issuer's SYN-ACK was convicted 8 to 11 times, until the dial timed out, and a bystander waited for up to 57 s.

**Cause.** The sentence was a bare RST. The state that comes back is still dialling, and there TCP takes only a RST that acknowledges the SYN.

**Fix.** The sentence has the ACK flag, which no other state minds. `connect` fails with `ECONNREFUSED` after one conviction, and the bystander waited 2 s.

A name server's answer that crashes the server is dropped, and the resolver asks again. So that costs a conviction for each of its tries, which were two.

**Test.** `test_a_dial_whose_handshake_crashes_the_server_is_refused` in [test_crashes.py](../../tests/system/test_crashes.py).
