# Bug 222: a standby is not taken back when the spare dies

Found by: the simulator, in 1 of about 11,000 fresh seeds.

**How it shows.** A primary puts its backup out, in order to pair with the warm spare. The spare dies within the next moments. The primary waits out its window and then releases alone, though the standby lives and has all that clients were told.
In the seed, the backup was put out because its disk had been struck, and the spare died 23 ms later.

**Cause.** A standby rejoins its primary only with `when_alone = "pause"`, and only after the window. Otherwise it waits for the spare's summons, and a dead spare sends none.

**A fix, not built.** The standby could dial its primary in the second half of the window, if that has no joiner. It would have to give way to a spare that is only late, since the standby may be the sick machine.

**Test.** `APrimaryPairsWithItsStandbyIfTheSpareDies` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
