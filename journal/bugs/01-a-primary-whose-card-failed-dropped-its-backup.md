# A primary whose network card failed dropped its healthy backup

**How it showed.** One card carried the primary's clients and its link, and failed. The primary went alone, the backup threw its state away, and nobody was served. The power cycle that mended the card lost everything.

**Cause.** Putting the other replica out can't be undone, yet it needed no evidence. A replica was barred from it only once it had been *proved* sick, and each such proof took longer than the verdict on the other: here 250 ms against 100. Bugs 2 to 5, 8 and 40 have the same cause.

**Fix.** The burden of proof is reversed, in one class for both roles: [`Triage`](../../docs/internals/failover.md#which-replica-is-sick). A replica acts at once only if its vital signs are no worse than its partner's last. Here the sign is an answer from the gateway that arrived after the partner fell silent. A primary now probes without a lease too, and reads those answers from behind the input that it is pushing back.

Any other replica waits, and a partner that is well wins the record meanwhile. The waits are graded, so that a replica which has missed one probe still beats one that is cut off. They have deadlines, because the partner may be dead. The one exception is a replica whose guest stands still: going alone would get no client an answer, so it waits for the guest.

**Cost.** A replica that is in doubt when its partner dies acts 300 ms later, and a sick one 600 ms later. That includes a gateway which falls silent together with the partner. Heartbeats and acks are 8 bytes longer, so the link's version is 20. With neither a gateway nor a neighbour that answers probes there is no evidence either way, and the primary's head start decides as before.

**Test.** `PrimaryWhoseCardFailsIsReplacedAtOnce` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.

**While the gateway was down,** or the neighbour that stood for it had left, a tester lost the state in the same way. Now a client that answers ARP stands in, as the tests of `GatewayIsDown` show.
Clients' own packets can't serve as the evidence: they also stop when the backup's card fails, since nobody is answered. With no neighbour at all that answers, both replicas see the same whichever card has failed, and the primary stays.
