# Bug 475: a short pause on a detour costs the backup

Found by: one fresh seed. The script fails with 1 of 200 seeds.

**How it shows.** The only client loses 8% of its packets, so the backup's answers take a detour through the primary. The backup then stands still for 96 ms, which a pair should bear.
As it wakes it is put out, because "the network had no room for a detour", though no network is full. Nothing is lost.

**Cause.** The controller drops a backup at once if it is on a detour while the network counts as congested. Presumably the acks that the pause had delayed passed for a queue. That step was not traced.

**Open.** No fix was tried.

**Test.** `NorIfThatBackupPausesOnItsDetour` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
