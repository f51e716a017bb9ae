# Bug 84: a lost request waits for its client's timer

Found by: outside testing.

**How it shows.** A client whose TCP waits 3 s before it repeats anything sends a request to a primary that has just died. The takeover takes 0.1 s, and the answer still comes after 3 s.

**Cause.** Unless both replicas hear the clients, that request reached no living machine. Only its client has it.

**Open. Why no fix is possible.** Either the survivor has a copy, or the client is made to send one early.

- Nothing that a server may send makes a client do so. [Duplicate ACKs, and a window that shuts and opens, were tried against Linux](a-timer-that-remembers.md#what-linux-does), and changed nothing.
  An ICMP error there failed some clients' sockets. A SACK block would claim bytes that no replica holds, and there is nothing beyond a lone request to claim.
- The survivor has a copy only if the network delivers each packet to both machines. That is `service.both_hear`, which cures this ([its tests](../tests/system/test_both_hear.py) mute the clients altogether).
  It can't be the rule: a switch may refuse to flood, and one that does shows card data to every port.

**Test.** `Backoff.test_a_request_that_died_with_the_primary_does_not_wait_for_a_long_timer` in [test_backoff.py](../tests/system/test_backoff.py), which is expected to fail.
