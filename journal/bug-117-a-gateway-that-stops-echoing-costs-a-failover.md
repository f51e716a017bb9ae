# A gateway that begins to limit pings costs an idle pair one failover

**How it shows.** On an overlay, with no client sending, the gateway stops answering most pings. After 450 ms the primary yields, because its "network passed ARP but not IP". It rejoins at once, and that happens only once.

**Cause.** [The fix of bug 9](bug-09-a-primary-whose-ip-was-filtered-stayed.md) takes a primary for deaf if it hears no IP while ARP passes. On one Ethernet it would still hear its backup's copies.

**Open.** A deaf primary sees just the same, and can't know whether clients are waiting. The backup can't ask the gateway for itself, since it has no address of its own there.
A wait of over a second would outlast a limit of one ping a second, though not a gateway that stops altogether. It was not made, since a deaf primary's clients would then be served only at their third repeat or their fourth, which is after 3 s.

**Test.** `NorOneThatOnlyBeginsToIgnorePingsWhileThePairIsIdle` in [`triage_test.cc`](../src/protocol/replica/triage_test.cc) is expected to fail.

Found by: a tester of this round.
