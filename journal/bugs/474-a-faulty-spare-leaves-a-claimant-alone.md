# Bug 474: a faulty spare leaves a claimant alone

Found by: one of 20,000 fresh seeds with the input log. The script fails with all of 200 seeds.

**How it shows.** One lane of the primary's link is cut. The other two machines pair, and it becomes their warm spare. The new backup's disk still counts as slow, after a fault that healed 0.9 s before, so that backup is put out to make room for the spare.
The spare's join fails, and it summons the standby, with which it can't pair either. That claimant goes alone, though it could have paired with the other sound machine, against rule 20. Nothing was lost.

**Cause,** by the trace and by reading. A feed doesn't use the lane that was cut, so the faulty machine is warm. And a standby rejoins only in the first attempt, never after a claim: see `Standby::spare_has_failed`.

**Fix.** The standby asks for the primary's link after a claim too, and the primary waits for it: see [bug 600](600-a-sick-primary-outlasted-its-turn.md). The script passes with 100 seeds.

**Test.** `TwoSoundMachinesPairThoughAFaultySpareHasSummonedOne` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
