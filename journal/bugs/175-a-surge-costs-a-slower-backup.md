# Bug 175: a load that was too much for both guests cost a slower backup

Found by: `./run test` on a clean clone of `9392a07`, with `abreast-sim --overload --seed 275782428197353`.

**How it shows.** Both guests are eight times slower than the load needs, and the backup's is 30% slower still. After 4.2 s the primary drops the backup, because it "could not keep up", though no output was near its deadline and the primary can't serve that load alone either.
The seed's script fails with 9 of 60 seeds.

**Cause.** The fix of [bug 139](139-a-surge-of-requests-costs-the-backup.md) excuses no backup whose guest is busy for 1.3 times as long as its twin. This backup is at just that ratio, so noise decides. Another ratio would only move the failure to another pair of machines.

**Fix.** A surge excuses a backup unless it has become 1.5 times slower than it was: see [the decision](../load-never-costs-a-copy.md).

**Test.** `LoadThatIsTooMuchForBothGuestsKeepsTheSlowerBackup` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
