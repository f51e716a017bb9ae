# Bug 28: a dropped backup hid a rollback

Found by: outside testing.

**How it showed.** A backup that had been dropped long ago woke after a rollback, and raised the record's version to what a replaced primary had last seen. That one then served its old state. A fresh seed of the simulator found it.

**Cause.** The backup advanced its session once more after it had decided to leave, and so wrote a record that didn't name it.

**Fix.** Only a replica that the record names writes it. A joiner looks, with a swap that can't succeed.

**Cost.** None.

**Tests.** `DroppedBackupWritesNothingAsItLeaves` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
