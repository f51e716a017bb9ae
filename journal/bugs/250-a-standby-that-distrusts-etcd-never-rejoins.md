# Bug 250: a standby that has seen etcd lose the record never rejoins

Found by: the simulator, in 3 of about 31,000 fresh seeds, once its operator no longer restarted standbys.

**How it shows.** Two machines have `when_alone = "pause"`. One of them alone sees an empty or older etcd for a while, and is put out or already stands by. The primary never sees that, and waits for a backup. The service stays paused until the standby is restarted. Nothing is lost.
With three machines the service goes on, but that replica never becomes its spare. One rollback in mid-switchover is enough for that.

**Cause.** A replica that has seen etcd go back believes no record until one has been restored. A backup asks its primary for that, but a standby has no link, and doesn't dial while it distrusts etcd.

**Not chosen.** The standby could believe any record that names it. But that record may be a snapshot's, and the standby would then claim the service with an old state.

**Fix.** There were two cases. If it was put out after it had seen the loss, it believes the later record once its partner, in the same life, says that it holds that record and has seen no loss, and etcd shows the same. That partner has all that the two released, so the record can't be a snapshot's or another branch's.
If it already stood by, it dials its primary although it distrusts etcd. As a backup it then has the record restored in the usual way. To trust etcd again instead would take back a promise that it may have given the primary, on which `restore-record` relies.

**Test.** `AStandbyThatDistrustsTheRecordRejoinsWithoutARestart` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
