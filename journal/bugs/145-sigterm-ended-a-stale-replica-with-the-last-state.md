# Bug 145: SIGTERM ended a stale replica that had the last state

Found by: a tester of this round.

**How it showed.** A primary was paused. Its backup took over and was rebooted, and etcd was rolled back. The primary woke and rightly stayed silent, with the only state left. A SIGTERM then ended it at once, where `--revive` could have saved it.

**Cause.** Any news of a later record made a replica dispensable, even that of a machine which had kept only the record.

**Fix.** It is dispensable only once etcd itself shows a later record, as it does when the newer replica's has been restored.

**Cost.** Until then a stale replica ends only by SIGKILL, which its status says.

**Test.** `StaleReplicaThatHasTheLastStateStaysWhenAskedToEnd` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
