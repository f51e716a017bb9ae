# Bug 149: a backup that clients can hear again is tried late

Found by: fresh seeds of the simulator, of which 141423942437785 failed its check of recovery. It has not been shown on the real programs.

**How it shows.** The backup's path to the clients was broken twice within 7 s, and a new backup joined meanwhile. Once the path had healed, the pair stayed unprotected for 9.6 s more, and a primary that had been asked to stop could not hand over.
The run's time was up before that handover had ended. Nothing was lost, and the status said truly that the pair was not protected.

Seeds 23965272511485 and 216573773552841 fail the same check after broken paths. In the second the backup had been dropped, and was let in again only 5.5 s after its path had healed.

**The cause,** by reading. Each try of a mute backup stalls clients, so [the delivery probe](../../src/protocol/health/delivery_probe.cc) stays on the detour for twice as long as it has doubted the backup, up to 32 s. Nothing else tells it that the path has healed.

**Open.** No fix was tried. Trying sooner would stall clients more often while a backup stays mute, which is [bug 67](67-a-mute-backup-stalled-a-tight-network.md). The simulator's limit was left as it is, so such a seed can fail `./run test`.

**Test.** `AHealedBackupIsTriedBeforeTheRunEnds` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
