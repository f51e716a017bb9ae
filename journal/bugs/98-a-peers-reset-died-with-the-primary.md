# A peer's RST that died with the primary was never asked for again

Since [bug 160](160-probes-reset-clients-behind-a-nat.md), only peers that the server has dialled are probed.

**How it showed.** An issuer reset its links to HAProxy while the primary was being killed. The clients of those that it had reset before the takeover went on waiting, until the keepalive after 10 minutes.

**Cause.** Nobody repeats a RST, and a takeover sent nothing on a connection that had nothing outstanding.

**Fix.** From 2 s after any batch that resends, the guest walks its table, and sends one keepalive to each peer that has been silent since. One that has gone answers with a RST. The walk is in the image, so it goes on through joins and further failovers.

**Cost.** After a failure, two packets for each idle connection, for at most 2,500 connections a second and not during a backlog. With 40,000 idle connections the last is asked after 18 s.

**Test.** `Tcp.AfterAResendEachPeerThatStaysSilentIsProbedOnceAndNotAllAtOnce`.

Found by: a tester of this round.
