# A primary that has begun a claim never puts its record back

**How it shows.** Just after a switchover the backup stands still, the keeper restarts, and etcd goes back twice. The backup then votes for the primary's next epoch. Later etcd is wiped. All three machines run, and the primary has the state, but the record is never put back, and nothing serves.

**Cause.** Not traced to the end. The primary's status waits for a second seat, though it hears both.

**Open.** With other noise the same script ends in another complaint: after some twenty switchovers the guest's clock has lost 242 ms. That was not traced, and its mark covers both.

**Test.** [record_lost_beside_a_claim](../tests/sim/scripts/record_lost_beside_a_claim/1.script), which is expected to fail.

Found by: a seed of the gate.
