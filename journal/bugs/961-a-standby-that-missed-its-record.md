# Bug 961: a lost record could not be restored, though both replicas lived

Found by: outside testing.

**How it showed.** With `when_alone = "pause"`, one replica stood still, and the other wrote a record with it as the standby. etcd was wiped or put back before the first woke. Both were then silent, and `abreast restore-record` refused on both, in 6 of 6 runs. Only `--revive` was left, which resets every connection.

**Cause.** A primary restores a record that has a standby only on that one's promise to write nothing, and takes a promise only from a replica with the same record. The loser had the earlier one, and believed its partner's only if etcd showed that too ([bug 250](250-a-standby-that-distrusts-etcd-never-rejoins.md)).

**Not chosen.** The winner could take a promise that comes with an earlier record. But the loser would go on calling itself the primary. And with the earlier record it may still come to trust etcd again, by the rule of bug 250 and a testimony that was delayed, which would take its promise back.

**Fix.** A replica that has seen the loss takes up its partner's later record, if that names it as the standby and the partner has seen the loss too. It goes on distrusting etcd. It is then just where a standby is that read the record in time: it keeps its state, writes nothing, and gives its promise. One that has seen another history does not do this.
As with any standby, the record is then put back by `abreast restore-record` on the primary. Only a primary that has a backup repairs a rollback by itself.

**A way that this missed.** The simulator's new check failed in 1 of 2,000 runs. etcd had gone back only a few writes, and still showed the record with the standby. The loser heard of the loss from its partner while a write of its own was unanswered, and then read that record.
A later epoch at an etcd that is distrusted passes for another history, so only a revival was left. Now it doesn't, if etcd and the partner show the same record, and no other branch or copy has been seen. None of the 2,000 then failed.

The loser takes the record up only once its unanswered writes are given up, which takes 2 s, and not while `restore-record` is being run on it. An operator who came after 2 s and kept running that command on both got a revival in 34 of 500 runs. So the simulator's waits for 3 s.

**Test.** `MissedStandbyTest` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc); `sim_missed_standby` and `sim_catches_standby_keeps_earlier_record`.
