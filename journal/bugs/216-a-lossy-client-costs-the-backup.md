# Bug 216: one client that loses packets costs a sound backup

Found by: one of the simulator's seeds in `./run test`.

**How it shows.** No gateway is probed, and the only client is 20 ms away and loses 8% of its packets. One machine has been destroyed, and the other two have paired.
A second later the primary puts its sound backup out, because that "could not reach the clients, and the network had no room for a detour", and goes alone against rule 20. Nothing is lost.

**Cause.** The client's losses began a detour, and [a far neighbour had passed for a full network](../tracing-the-last-fresh-seeds.md#a-far-neighbour-passed-for-a-full-network), which has no room for one.

**Fix.** That entry has it.

**Test.** `OneClientThatLosesPacketsCostsNoBackup` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
