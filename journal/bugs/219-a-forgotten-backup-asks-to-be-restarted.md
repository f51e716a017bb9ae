# Bug 219: a backup whose enrolment etcd has forgotten asks to be restarted

Found by: the simulator, in 1 of about 15,000 fresh seeds.

**How it shows.** A primary enrols a joiner, and etcd goes back to just before that. The joiner has not heard of its enrolment. It then says that the service has gone on from another state, and that it should be restarted, though it is of the latest pair.
Both replicas stay silent and keep their state. An operator who follows the note gives up a sound copy.

**Cause.** The primary had listed the joiner's disk after welcoming it. That record was later than the joiner's and didn't name it, so a joiner that distrusted etcd took it for a rival's.

**Fix.** A record of the same epoch, primary and standby is no rival.

**Test.** `ABackupWhoseEnrolmentWasForgottenDoesNotAskToBeRestarted` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
