# Bug 842: a standby gives up a stuck guest just after its primary has died

Open. Found by: one of the simulator's seeds, with overlapping faults. The script fails with 12 of 40 seeds.

**How it shows.** With two machines and `when_alone = "pause"`, the backup's guest hangs, and it is put out. It can't rejoin with that guest, so after 2 s it starts another. The primary's guest had been killed 7 ms before, and the hang would have ended 0.3 s later.
That run had storage. Without it the state would be lost.

**Cause.** `Standby::bring_guest_to_rest` ends a copy for a timeout, against rule 26.

**No fix was tried.** A recent sign of the primary's life would only narrow the gap, [as in bug 410](bug-410-a-standby-stops-just-after-its-primary-has-died.md). Never to give the guest up would make one hung guest pause the service until an operator came.
The fix is to keep the stuck process while a new guest joins, which takes memory for both, and a way back to the first.

**Test.** `NorDoesAStandbyGiveUpAStuckGuestThatHasTheLastState` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
