# A backup threw away a stopped guest that had the last state

**How it showed.** The primary died while etcd was silent, and the backup's guest was stopped for a second meanwhile. The backup killed it, and started an empty one.

**Cause.** The image's thread reported a guest that was stopped for 0.6 s as dead. A backup with another copy of an open file had a like flaw: it ended on one healthy heartbeat, though the primary might die before it had changed the record.

**Fix.** Both now ask to be dropped, as a backup that is told to stop does, and stay whole backups until the record leaves them out. If the primary dies first, they take over.

**Cost.** `HeartbeatAck::leaving` has two more values. An older primary takes them for a request to stop.

**Test.** `StoppedGuest` in [test_last_copy.py](../../tests/system/test_last_copy.py), `NodeTest.BackupThatIsUnfitKeepsItsStateUntilTheRecordHasChanged`, and the simulator, with the planted bug `stopped_guest_discarded`.

Found by: outside testing.
