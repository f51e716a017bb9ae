# With a short hold limit, each lease had run out when it came

**How it showed.** With `heartbeat_ms = 30` and `hold_limit_ms = 20` nobody was answered, and the status said `serving`.

**Cause.** A backup's lease lasts 1.4 hold limits at most, from its previous ack, and must reach until the next heartbeat: two heartbeats in all.

**Fix.** The hold limit is at least three heartbeats, as it already was at least two lag limits.

**Cost.** A shorter setting has no effect.

**Test.** `LeasesStillLastFromOneHeartbeatToTheNext` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
