# Bug 251: the last slow batch of an overload passes for a stuck guest

Found by: the simulator, in about 1 of 3,000 overloads.

**How it shows.** With the fast profile, both guests are several times slower because their writes are tracked. Within 0.1 s of that load's end, the backup takes over because "the primary's guest was stuck". Nothing is lost.

**Cause.** By three traces, the primary's guest is still at slow work when its twin has become quick again, so the twin seems to do better. This was not proved.

**Test.** `TheEndOfAnOverloadPassesForNoStuckGuest` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
