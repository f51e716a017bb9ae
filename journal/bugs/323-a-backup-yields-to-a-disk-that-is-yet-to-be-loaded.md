# Bug 323: a backup yields to a disk that is yet to be loaded

Found by: the simulator, in 1 of about 60,000 fresh seeds.

**How it shows.** A backup whose disk has been struck is cut off from etcd for 2 s, and meanwhile its primary loses power and restarts. The backup can't prove that its state is the latest, and the partner's disk has a later checkpoint than its own disk. So it gives up its guest, for the service to return from that disk, which has all that clients were told. The simulator ends the run there.

**Cause,** by the trace and by reading. No disk is loaded while a replica of the record lives, so the backup must yield first. Until the load is over, that disk is the only copy.

An old primary that wakes from a pause yields in the same way, if its successor has saved a checkpoint and then lost power.

**Fix.** The replica yields only in its testimony, where it passes for a spare. It keeps its guest until etcd shows a later epoch, which the partner claims only once its disk is loaded and its log replayed.
If that disk fails to load, the replica still has its state, and if the proof comes after all, it serves. Both would swap the same record, so only one can win.

**Test.** `ABackupKeepsItsGuestUntilThePartnersDiskHasBeenLoaded` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
