# Bug 251: the last slow batch of an overload passes for a stuck guest

Found by: the simulator, in about 1 of 3,000 overloads.

**How it shows.** With the fast profile, both guests are several times slower because their writes are tracked. Within 0.1 s of that load's end, the backup takes over because "the primary's guest was stuck". Nothing is lost.

**Cause.** By three traces, the primary's guest is still at slow work when its twin has become quick again, so the twin seems to do better.
The fault was the simulator's. It fixed a batch's length at its start, so the primary's guest stayed eight times slower after the overload had ended, while its twin was quick. Such a primary must go.

**Fix.** What is left of a batch now speeds up when the overload ends. The oracle had excused the same takeover after another kind of overload, and no longer does.

**Test.** `TheEndOfAnOverloadPassesForNoStuckGuest` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
