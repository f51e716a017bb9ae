# Bug 221: a recovery whose claim etcd forgot gives up the state that it loaded

Found by: one of the simulator's seeds in `./run test`.

**How it shows.** A machine loads the service from its disk, and its claim is written. The answer is lost, and etcd goes back to an earlier version. The next try is refused, so the machine says that another has gone on, and throws its guest away. Nothing was released, and the disk still has the state. The script fails with 10 of 40 seeds.

**Cause.** A recovery takes any refusal for another machine's write. The simulator ends the run there, so it doesn't show whether the service then comes back.

Three of 140,000 fresh seeds showed it again, with etcd emptied or put back. To claim again at the lower version would be unsafe: another machine may have served under a record that etcd has forgotten, so the witnesses must be asked anew.

**Fix.** The recovery keeps its guest, forgets all evidence, and watches the record again. If its disk may serve under that record, or under one that an operator restores, it claims without a second load. It gives the guest up only once somebody else writes the record. A revival still loads anew, since its replay may have differed.

**The oracle** had been given an excuse that matched this bug and hid it: all of 80 seeds of its scripts passed. That is gone. The oracle now takes a machine that only holds its disk's state for no replica, since the simulator's operator never restores a record from disks.

**Tests.** `ARecoveryWhoseClaimIsForgottenKeepsItsGuest` in [scripted_test.cc](../../tests/sim/scripted_test.cc). `ForgottenClaim` in [test_late_disks.py](../../tests/system/test_late_disks.py) shows the service's return on the real programs, and counted two loads before the fix.

**That test raced once there were keepers.** A machine that gets no answer from etcd for 2 s makes way, so if the lab took longer than that to wipe etcd, the other machine rightly loaded too. That failed one run in CI, and one of two on a crowded machine.
The test now pauses the other machine before the wipe, and still demands one load in all.
