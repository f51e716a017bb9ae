# Bug 179: a joiner that dies before its Hello keeps the warm spare out

Found by: the simulator, in 1 of about 15,000 fresh seeds.

**How it shows.** The backup loses power and is back within 10 ms. Its primary puts the old life out, and begins to pair. The new life dials it, and is destroyed at once. The warm spare dials too, and is turned away each time.
The primary goes alone at its deadline, against rule 20. It is the sound machine, so nothing is lost.

**Cause.** By the trace, the primary keeps its one link for the dead joiner throughout the window. The code was not read for why.

**Test.** `AJoinerThatDiesBeforeItsHelloKeepsNoSpareOut` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
