# Bug 221: a recovery whose claim etcd forgot gives up the state that it loaded

Found by: one of the simulator's seeds in `./run test`.

**How it shows.** A machine loads the service from its disk, and its claim is written. The answer is lost, and etcd goes back to an earlier version. The next try is refused, so the machine says that another has gone on, and throws its guest away. Nothing was released, and the disk still has the state. The script fails with 10 of 40 seeds.

**Cause.** A recovery takes any refusal for another machine's write. The simulator ends the run there, so it doesn't show whether the service then comes back.

Three of 140,000 fresh seeds showed it again, with etcd emptied or put back. To claim again at the lower version would be unsafe: another machine may have served under a record that etcd has forgotten, so the witnesses must be asked anew. Only the second load could be spared, which has not been tried. The log now gives the true reason.

**Test.** `ARecoveryWhoseClaimIsForgottenKeepsItsGuest` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
