# Bug 476: a faulty machine restarts, and keeps the spare out

Found by: one fresh seed with three machines and single faults.

**How it shows.** The image's lane of the primary's link is cut, and that machine is then destroyed. It is back 0.13 s later, with the lane still cut, and dials the claimant just ahead of the warm spare.
Its resync gets nowhere, the spare is turned away, and the sound claimant goes alone, against rule 20. Nothing was lost.

**Cause,** by the trace and by reading. `Primary::keep_joiner` drops such a joiner in favour of the spare only if it falls silent.

**Open.** No fix was tried. To drop it too when its resync stands still might be one.

**Test.** `NorDoesAFaultyMachineThatHasRestarted` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
