# A primary that has begun a claim never puts its record back

**How it shows.** Just after a switchover the backup stands still, the keeper restarts, and etcd goes back twice. The backup then votes for the primary's next epoch. Later etcd is wiped. All three machines run, and the primary has the state, but the record is never put back, and nothing serves.

**Cause.** While its claim had no vote, the primary dropped it to change a seat, and that write hung. The backup's vote came late, and etcd went back. A record of the same epoch may replace etcd's only if a seat backs that epoch, and none did any more.
The cure for that is a new epoch, but a primary began none until its write had an outcome.

**Fix.** The primary gives such a write up, and claims the next epoch. Somebody may have seen the write, so it makes no other in that epoch, and all records stay in one order. To the other seats that is the same as a primary which dies with a swap on its way.

The script had failed so with 2 of 215 seeds. Those two now pass, and none of 300 more fails so.

A second complaint of that script, about the guest's clock, [was the oracle's mistake](../a-review-of-five-tests.md).

**Test.** [record_lost_beside_a_claim](../../tests/sim/scripts/record_lost_beside_a_claim/1.script).

Found by: a seed of the gate.
