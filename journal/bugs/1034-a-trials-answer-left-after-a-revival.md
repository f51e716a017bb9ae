# Bug 1034: an answer of a deploy's trial left after a revival

**Found by** seed 229875790768105 of `sim_deploys`.

**How it showed.** The backup died just as a new build had passed its trial, and etcd was rolled back. An operator revived the primary. It then sent a client an answer from before the revival, and only then the reset. A revived state may be stale, so that answer could contradict what another replica had said.

**Cause.** A trial's output counts as that of the next batch, and waits for it outside the primary's role. A revival drops only what came before its first batch.

**Fix.** A revival drops that output too, but for the resets, and the records that end connections in the table.

**Test.** `NoAnswerOfADeploysTrialLeavesAfterARevival`, in [scripted_test.cc](../../tests/sim/scripted_test.cc).
