# A gateway that begins to limit pings costs an idle pair one failover

**How it shows.** On an overlay, with no client sending, the gateway stops answering most pings. After 450 ms the primary yields, because its "network passed ARP but not IP". It rejoins at once, and that happens only once.

**Cause.** [The fix of bug 9](09-a-primary-whose-ip-was-filtered-stayed.md) takes a primary for deaf if it hears no IP while ARP passes. On one Ethernet it would still hear its backup's copies.

**Fix.** A primary whose pings go unanswered, and that hears no other IP, also hands the gateway a packet that is addressed to the service itself, as BFD's echo does. A router forwards that back, whatever it does with pings. A deaf primary doesn't hear it, and goes as soon as before.
A wait of over a second was not chosen: it would not outlast a gateway that stops altogether, and a deaf primary's clients would be served only after 3 s.

**Cost.** Up to 40 more frames a second, only while the primary hears nothing else. The router may answer with redirects, which are ignored.

**Open.** A router that refuses to send a packet back the way it came still costs that one failover. The primary then sees just what a deaf one does. `NorOneThatForwardsNothingBackEither` is expected to fail.

**Test.** `NorOneThatOnlyBeginsToIgnorePingsWhileThePairIsIdle` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc), whose gateway now forwards, and `test_an_overlays_router_that_begins_to_ignore_pings_changes_no_role` in [`test_routers.py`](../../tests/system/test_routers.py).
The simulator's gateway never stops answering, so it doesn't check this.

Found by: a tester of this round.

## The rest has no fix

Let the gateway be the only sender of IP that the primary can draw an answer from, as on an overlay, and let it forward nothing back. Take two runs that are equal until *t*.

- In X the primary hears no IP from *t* on, and a client sends a request just afterwards.
- In Y the gateway ignores pings from *t* on, and no client sends.

In both, all ARP passes, and no IP reaches the primary. The client's frames go to the primary alone, so the backup sees no difference either. P3 demands a takeover in X, so there is one in Y.
That leaves out a backup that hears the clients too.

## A failed attempt

A reviewer objected that the backup is a second sender: it could send its copies of the pings straight to the primary's end of the overlay. That was built, with the two ends made known to each other by hand, and tried twice for each fault.

| fault | as it is | with the copies |
|---|---|---|
| The router ignores pings, and forwards nothing back | one needless failover | none |
| No IP from the router reaches the primary, but ARP does | a failover after 0.5 s | **none in 5 s, and the status says `protected`** |

The second row is X again, and with the copies it still looks just like Y. So they trade one needless failover for an outage without end, and were not kept.
