# Bug 375: a switchover lost a race with the list of disks

Found by: the simulator, in 1 of 100,000 fresh seeds.

**How it shows.** A disk comes to count again during a switchover. The backup then takes over "because the backup had stopped agreeing", and its sound partner has to join anew. Nothing is lost.

**Cause.** The primary wrote the new list 3 ms before it handed over. The backup's swap expected the record without that list, and was refused. The backup had already withdrawn, and so went on to a takeover.

**Fix.** A backup that has no doubt of its primary asks for the exchange again if the list has changed. A primary that has handed over releases nothing, so the conditions of the first try still hold. The script failed 3 of 40 seeds before, and none after.

**Test.** `ASwitchoverJustAfterTheDisksHaveChangedKeepsThePair` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
