# Bug 376: a lone deploy on a failing disk never ends

Found by: the simulator, in 1 of about 100,000 fresh seeds.

**How it shows.** A lone primary's disk fails for 0.3 s, and a deploy begins meanwhile. The deploy freezes the shadow, and the capture of its checkpoint never ends. The server stays parked, and the primary turns each joiner away.

**Cause.** We first blamed the deploy, whose stage has no deadline. But the checkpoint came just as the store began a new log, and so waited for its base. The step that ended the base found no change left to write, and asked for no further step, so the commit was never made.
Any lone primary could stand still that way. The deploy only kept out the joiner that would have woken it.

**Fix.** While a commit waits, the journal asks for another step after each part of a base.

**Tests.** `ACheckpointThatBeginsALogIsCommittedWithoutAnotherChange` in [store_test.cc](../../src/protocol/store/store_test.cc), and `ALoneDeployOnAFailingDiskEnds` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
