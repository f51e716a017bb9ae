# Bug 218: a standby whose guest was stopped gives that guest up

Found by: the simulator, in 1 of about 25,000 fresh seeds.

**How it shows.** A backup's guest hangs for 0.7 s, and the backup is put out. The guest runs again, and the primary loses power before it has paired with the spare. The standby then learns of its place, and throws away the only state in any memory, against rule 21.

**Cause.** `Backup::step_aside` took a guest that was once found stopped to be of no use.

**Fix.** Such a backup stands by like any other. It gives the guest up only if that keeps it from joining a living primary again.

**Test.** `AStandbyWhoseGuestWasStoppedKeepsIt` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
