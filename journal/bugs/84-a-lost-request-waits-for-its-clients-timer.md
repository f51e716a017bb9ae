# Bug 84: a lost request waits for its client's timer

Found by: outside testing.

**How it shows.** A client whose TCP waits 3 s before it repeats anything sends a request to a primary that has just died. The takeover takes 0.1 s, and the answer still comes after 3 s.

**Cause.** Unless both replicas hear the clients, that request reached no living machine. Only its client has it.

**Open. Why no fix is possible.** Either the survivor has a copy, or the client is made to send one early.

- Nothing that a server may send makes a client do so. [Duplicate ACKs, and a window that shuts and opens, were tried against Linux](../a-timer-that-remembers.md#what-linux-does), and changed nothing.
  An ICMP error there failed some clients' sockets. A SACK block would claim bytes that no replica holds, and there is nothing beyond a lone request to claim.
- The survivor has a copy only if the network delivers each packet to both machines. That is `service.both_hear`, which cures this ([its tests](../../tests/system/test_both_hear.py) mute the clients altogether).
  It can't be the rule: a switch may refuse to flood, and one that does shows card data to every port.

**Test.** `Backoff.test_a_request_that_died_with_the_primary_does_not_wait_for_a_long_timer` in [test_backoff.py](../../tests/system/test_backoff.py), which is expected to fail.

## A capture across repeated power cuts

Waits of 31 and 136 s after repeated power cuts had been put down to this, with no capture. So ten Linux clients kept asking through five cuts, in a lab with the default settings, while tcpdump listened on their side.
Each outage lasted 3.3 to 4.1 s, and the next cut came 2 s after the service was back. Six clients waited for about 28 s, and the other four never for over 4.0. None was reset, and no answer was wrong.
This is one of the six, in seconds from the first cut:

| the client sent its request at | the service was down | what came back |
|---|---|---|
| 0.0, 0.2, 0.7, 1.5, 3.3 | from 0 to 3.9 | At 3.7, unasked, the last answer again. The client acknowledged that at once, and did not repeat its request. |
| 7.0 | from 6.1 to 9.5 | nothing |
| 14.1 | from 11.6 to 15.7 | nothing |
| 28.2 | no longer, since 27.0 | the answer, after 13 ms |

A second client's packets were read too. Its first seven copies each fell into an outage. It then sent nothing for 14.3 s, although the service was up for the last 13.2 of them, and its eighth copy was answered after 13 ms.

So these waits are the clients' timers: neither sent a copy to a living service that went unanswered. The timer doubles, so the next copies would leave at about 57 and 114 s. A wait of 136 s fits a first timeout of 0.27 s, but none so long was captured.
`service.both_hear` can't help while every machine is off. A client can bound the wait by `TCP_RTO_MAX_MS`, or by a timeout of its own.
