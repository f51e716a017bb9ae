# Bug 475: a short pause on a detour costs the backup

Found by: one fresh seed. The script fails with 1 of 200 seeds.

**How it shows.** The only client loses 8% of its packets, so the backup's answers take a detour through the primary. The backup then stands still for 96 ms, which a pair should bear.
As it wakes it is put out, because "the network had no room for a detour", though no network is full. Nothing is lost.

**Cause.** The controller drops a backup at once if it is on a detour while the network counts as congested. The acks that the pause had delayed passed for a queue, since they were left out of the round trip only after a silence of the whole timeout.

**Fix.** After half of it, the controller now goes by the earlier queue for one more heartbeat, by when they have all come.
A first version left them out of the round trip. That hid a sudden queue for too long: one overload blamed the detour with 6 of 80 seeds, and now with none.
`NorAreThoseOfAShorterPause` in [triage_test.cc](../../src/protocol/roles/triage_test.cc) shows that.

**Open.** The script still fails with 1 of 1,500 seeds, and with 2 if the pause lasts only 1 ms. So the losses alone can make the network count as full. How they do was not traced.

**Test.** `NorIfThatBackupPausesOnItsDetour` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
