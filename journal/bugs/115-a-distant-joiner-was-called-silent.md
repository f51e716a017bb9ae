# Bug 115: a joiner over 100 ms away was called silent

Found by: a tester of this round.

**How it showed.** With a round trip of 105 ms between the replicas, each joiner was given up 100 ms after it had said hello, as "silent". The pair was never protected.
From 60 ms on, most joins also logged that the backup did not answer at its `link.address`, and a moment later that all was well.

**Cause.** Timeouts grow with the round trip that heartbeats measure, and before the first answer there is none. The dial that tests a joiner's address takes several round trips, and counted as failed while it was under way.

**Fix.** The first answer may be later by the least round trip of the link's handshakes, up to 150 ms. So replicas 105, 190 and 240 ms apart now pair at the first try. A joiner that is further away is told so.
From about 400 ms the dial itself fails. Until the first test of its address is overdue, a backup is only `backup_untested`.

**Cost.** A wrong `link.address` is named a quarter of a second later.

**Tests.** `DistantJoiner` in [node_test.cc](../../src/protocol/roles/node_test.cc).
