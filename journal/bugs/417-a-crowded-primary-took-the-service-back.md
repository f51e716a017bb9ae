# Bug 417: a crowded primary took the service back, and the state with it

Found by: an outside script that limits the primary's packets and stops it now and then, beside a warm spare, and kills it after 10 s. On a crowded host, 2 of 6 runs ended with that machine alone.

**Cause.** The crowded primary had itself left out on trial. The other two needed more than their 350 ms to pair, so the spare summoned it. It could not pair either, and went alone.
[This had been fixed once](../a-pair-outranks-a-lone-replica.md#what-went-wrong), by counting such a primary as sick. That was [undone](../tracing-the-last-fresh-seeds.md#a-try-passed-for-a-diagnosis) when a seed showed a faulty winner going alone beside it.

**Fix.** A primary on trial counts as sick again. [The fix of bug 413](413-a-wrong-verdict-let-a-faulty-winner-go-alone.md) now covers that seed, since its winner never welcomed the spare: its script passes with 100 seeds for each of the three lanes.
Six more runs of the outside script lost nothing, which is too few to prove the fix. The three with storage still stalled clients for 2.3 to 3.6 s, and those without for 1.4 to 1.7.

**Test.** `PrimaryLeftOutOnTrial.IsNotSummonedByASpareThatIsSlowToJoinItsSuccessor`, in [standby_test.cc](../../src/protocol/roles/standby_test.cc).
