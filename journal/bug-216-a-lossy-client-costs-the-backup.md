# Bug 216: one client that loses packets costs a sound backup

Found by: one of the simulator's seeds in `./run test`.

**How it shows.** No gateway is probed, and the only client is 20 ms away and loses 8% of its packets. One machine has been destroyed, and the other two have paired.
A second later the primary puts its sound backup out, because that "could not reach the clients, and the network had no room for a detour", and goes alone against rule 20. Nothing is lost.

**Cause.** Not traced further. By that reason, the client's losses passed for a backup that isn't heard, while the network passed for full.

**Test.** `OneClientThatLosesPacketsCostsNoBackup` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
