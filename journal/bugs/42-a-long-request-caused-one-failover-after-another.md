# In periodic mode a long request caused one failover after another

**How it showed.** A request that computed for 1 s, or that jumped out of a fault's handler, was never answered.

**Cause.** With no twin to compare with, a new busy thread is taken for a hang. The request died with the primary, its client repeated it, and the next primary was taken to have hung too.

**Fix.** A replica that has taken over from a stuck guest lets busy threads through its cuts, until it has had no new one for a minute. If the request does the same there, it was no hang.

**Cost.** Such a request still costs one failover. A second, real hang within that minute is copied to the backup, unless it is [a deadlock](06-a-deadlock-was-copied-over-the-healthy-twin.md).

**Test.** `RequestThatComputesForLongCostsOneFailoverAtMost` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
