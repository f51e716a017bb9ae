# A whole log is a base too

**The problem.** Without storage, a loser that had been asked to stop kept the primary's commits, and its log grew whole. That moved the anchor. The primary then turned to the spare, whose tail led on from that log, and died.
The loser gave up its guest to load both, and was then a new spare that had been asked to stop. It ended, and the state with it. A system test showed this once, on a crowded machine, and its logs were read.

**Cause.** A seat without storage stayed for its log only while that had the last cleared commit. For its shadow it stayed while a tail built on that, but not so for its log.

**Fix.** It also stays while its log is whole and another's tail leads on from it. Such a tail may be cleared before its keeper's word tells of it, so a whole log of the present epoch counts too, until another is whole or the pair holds it.

**Test.** `AWholeLogInMemoryIsReliedOnUntilAnotherIsWhole`. The simulator's check of P6 had not reached this.
