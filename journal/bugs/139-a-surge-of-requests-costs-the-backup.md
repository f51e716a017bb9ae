# Bug 139: a surge of requests cost a sound backup

Found by: a tester of this round.

**How it showed.** Two equal machines had the main load, and then 150,000 requests/s for 4 s. In both of two surges the backup was dropped, because it "could not keep up", and clients waited for up to 14 s. The primary was killed 0.3 s after the second drop, and the state was lost.
On a faster machine it took 300,000 requests/s, and four surges of four cost the backup at `73d70db`.

**Cause.** There were three, which a trace of the controller showed one after another.

- The backup's main loop compares and sends, and in a surge its rounds take over 5 ms. Each then counted as a hold-up, and the machine as one that stutters.
- The backup's guest also stops for each install, so it is the slower of two that are saturated. It stays as far behind as input is let run, and that added up to a verdict.
- While input is pushed back the primary's guest idles, and beside it the backup's seemed to crawl.

**Fix.** A round's own processor time is no hold-up, up to 30 ms. And a backup's lag counts for nothing in a surge, which is told by the work that the pair gets done: input waits, and yet the primary's guest is busier than it was while the pair kept up.
A backup that has slowed leaves it with less to do, and goes as before. One that hangs within 600 ms of such a load goes when it has held output for that long, and not after 300 ms.
Eight surges of eight, at 300,000 and 350,000 requests/s, then kept the backup. At the main load a slow one and a hung one still stalled clients for only 0.4 s.

Two other rules were tried. To demand that the primary's guest be busy for 75% of the time kept the backup in one surge of four, since a full pair leaves it at 50 to 90%.
To push input back sooner as well gained nothing in the simulator.

**The fix's own bug.** A tester slowed the backup's guest to 60% soon after a load had begun, which the primary alone could serve. The primary's guest was still busier than it had been, so the backup stayed, and clients waited for 4 s where they had waited for 0.7 s.
A surge now excuses no backup whose guest is busy for 1.3 times as long as its twin, over half a second. In a surge of 300,000 requests/s equal twins differed by 11% at most, and two such surges kept the backup.
The backup at 60% went after 2.9 s, and one at 70% after 8.1 s. Clients waited for 0.9 and 1.0 s at most.

**Cost.** A lone primary answers more than a pair, since it tracks no writes. So clients wait longer in a surge that the pair now bears: 9 to 12 s after 4 s of 350,000 requests/s, where they waited 4 to 12 s when the backup was dropped.
A load that stays above what the pair can carry keeps them waiting for as long, as with any server. The main loop makes one more system call each millisecond.

**Test.** `NorDoesItCostABackupThatIsSlowerByAHair` and the tests of `BackupSetsThePace` in [controller_test.cc](../../src/protocol/flow/controller_test.cc), `MainLoopThatASurgeKeepsBusyDoesNotStutter` in [triage_test.cc](../../src/protocol/roles/triage_test.cc), and `sim_catches_surge_blamed_on_backup`.

**Open.** A backup that is slower by less than that ratio still stays, under a load that is too much for it and that the primary alone could serve. Clients then wait for as long as the load lasts. Before the fix it was dropped, but so was a sound one in any surge, which is worse.
A tester found this by reading. The ratio can't be much lower, since equal twins come close to it. With storage, in a surge, they were busy for 76% and 90% of the time, which reads just as that backup does. `BackupThatIsAFifthSlowerGoesIfThePrimaryAloneWouldKeepUp` is expected to fail.
