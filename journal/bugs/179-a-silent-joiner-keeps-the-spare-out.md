# Bug 179: a joiner that dies before its Hello keeps the warm spare out

Found by: the simulator, in 1 of about 15,000 fresh seeds.

**How it shows.** The backup loses power and is back within 10 ms. Its primary puts the old life out, and begins to pair. The new life dials it, and is destroyed at once. The warm spare dials too, and is turned away each time.
The primary goes alone at its deadline, against rule 20. It is the sound machine, so nothing is lost.

**Cause.** The primary has one link, and bears a silence of 1 s from a joiner that has yet to say hello.

**Fix.** While it pairs, it bears only 200 ms and two round trips. A joiner that dies later in its resync still gets the second, since to drop a spare that is only busy would cost its warm copy.

A later seed showed that too: the new life died just after its Hello. So the machine that was put out gets only the 200 ms throughout its resync, if it has restarted and a warm spare is waiting. The script `restarted_loser` failed with 12 of 600 seeds, and now with none.

**Test.** `AJoinerThatDiesBeforeItsHelloKeepsNoSpareOut` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
