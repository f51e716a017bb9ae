# Bug 476: a faulty machine restarts, and keeps the spare out

Found by: one fresh seed with three machines and single faults.

**How it shows.** The image's lane of the primary's link is cut, and that machine is then destroyed. It is back 0.13 s later, with the lane still cut, and dials the claimant just ahead of the warm spare.
Its resync gets nowhere, the spare is turned away, and the sound claimant goes alone, against rule 20. Nothing was lost.

**Cause,** by the trace and by reading. `Primary::keep_joiner` drops such a joiner in favour of the spare only if it falls silent.

**Fix.** A join that stands still for 250 ms is ended if another machine waits: see [bug 600](600-a-sick-primary-outlasted-its-turn.md). The first script's fault ends within the new overtime, so a second makes it last.

**Test.** `NorDoesAFaultyMachineThatHasRestarted` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
