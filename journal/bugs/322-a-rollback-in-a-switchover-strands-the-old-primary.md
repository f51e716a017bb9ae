# Bug 322: a rollback in a switchover strands the old primary

Found by: the simulator, in 1 of about 60,000 fresh seeds.

**How it shows.** etcd is put back to an earlier version of the same record while a switchover is paused. The old primary notices that, and the backup, which had seen no later version, writes the exchange. The old primary takes the new record for another history's, and stays silent with its state for ever. The service goes on without it.

**Cause,** by the trace and by reading. A replica that has seen a rollback believes no record that is written after it, not even the one that it had asked for.

**Fix.** That of [bug 250](250-a-standby-that-distrusts-etcd-never-rejoins.md): once the new primary has put it out, it believes that record on its partner's word, and rejoins.

**Test.** `AnOldPrimaryRejoinsAfterARollbackInItsSwitchover` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
