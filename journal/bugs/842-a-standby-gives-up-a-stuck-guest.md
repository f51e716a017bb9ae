# Bug 842: a standby gave up a stuck guest just after its primary had died

Fixed. Found by: one of the simulator's seeds, with overlapping faults.

**How it showed.** With two machines and `when_alone = "pause"`, the backup's guest hangs, and it is put out. It can't rejoin with that guest, so after 2 s it started another. The primary's guest had been killed 7 ms before, and the hang would have ended 0.3 s later.
That run had storage. Without it the state was lost, with 16 of 40 seeds.

**Cause.** `Standby::bring_guest_to_rest` ended a copy for a timeout, against rule 26. So did `Backup::step_aside`, for a standby whose guest was found stopped as it joined.

| option | verdict |
|---|---|
| First see that the primary lives | It only narrows the gap, [as in bug 410](410-a-standby-stops-just-after-its-primary-has-died.md). Not built. |
| Keep the stuck process while a new guest joins | It costs no outage, but takes memory for both, and a machine that is a standby and a spare at once. Not built. |
| Never give the guest up | With storage that would be an outage for nothing. |
| **Give it up only if this machine's disk counts** | Chosen. Nothing is released while there is a standby, so that disk has all that clients were told. None of the 40 seeds fails. |

**Cost.** With two machines, `pause` and no disk that counts, a backup's guest that hangs for good now pauses the service until an operator acts, as a dead machine does. The standby's status says what to do. A third machine ends that by itself.

**What went wrong.** The first note called a guest stuck that had parked since, and spoke of a restart. One fresh seed showed that, and `standby_parked_late` is its script.

**The oracle changed.** It had let any standby discard a guest that had hung. It now demands that the record lists its disk. And it no longer calls such a guest the only state, if that disk is intact, which is all that the first script had shown.

**Tests.** `NorDoesAStandbyGiveUpAStuckGuestThatHasTheLastState` in [scripted_test.cc](../../tests/sim/scripted_test.cc), with and without storage.
`KeepsAGuestThatHangsSinceThatMayYetHaveTheLastState` and the next in [standby_test.cc](../../src/protocol/roles/standby_test.cc). `test_without_storage_it_keeps_even_a_guest_that_is_stuck` in [test_pair_rule.py](../../tests/system/test_pair_rule.py).
