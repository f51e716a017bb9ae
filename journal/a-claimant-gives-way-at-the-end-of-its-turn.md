# A claimant gives way at the end of its turn

**The problem.** `disks_change_in_switchover` held output for 1 s in 5 of 400 seeds. In each that was traced, the backup's disk became slow as a switchover began, so its promise took 600 ms, which is just a claimant's turn.
It wrote the record within a few milliseconds of its voter's turning to the old primary, which had given the switchover up. Both other seats had then promised a later epoch, so no keeper could stand in, and answers waited for the slow disk twice.

| option | |
|---|---|
| Begin no switchover while a slow disk has no keeper | Tried. It stopped a second switchover that made one seed worse, but 5 of 400 still failed. |
| Another length of turn | It would only move the moment to another disk's speed. |
| Don't hand over to a backup whose disk has been late | A hiccup of 100 ms would cost the backup. |
| **A claim that is ready within 100 ms of its turn's end waits, if a later rival is heard** | Chosen. None of 400 seeds failed. It only delays a write, by 200 ms at most. |

**What is left.** An arbiter that takes over 100 ms for the write can still let it land after the voter has turned. The epoch is then found to be spoilt, as before.
