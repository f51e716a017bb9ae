# Bug 222: a standby is not taken back when the spare dies

Found by: the simulator, in 1 of about 11,000 fresh seeds.

**How it shows.** A primary puts its backup out, in order to pair with the warm spare. The spare dies within the next moments. The primary waits out its window and then releases alone, though the standby lives and has all that clients were told.
In the seed, the backup was put out because its disk had been struck, and the spare died 23 ms later.

**Cause.** A standby rejoined its primary only with `when_alone = "pause"`, and only after the window. Otherwise it waited for the spare's summons, and a dead spare sends none.

**Fix.** A standby that has not been summoned dials its primary once, in the window's last 0.3 s. A living spare has paired or sent its summons by half of the window, so the standby is in nobody's way.
A standby that was measured to be sick stays out, and so does one whose primary has claimed the service from it. The two scripts failed 25 of 80 seeds before, and none after.

**Test.** `APrimaryPairsWithItsStandbyIfTheSpareDies` in [scripted_test.cc](../../tests/sim/scripted_test.cc), and the planted bug `standby_never_rejoins`.
