# Bug 1104: a backup that has rebooted can't vouch for its primary

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

Found by: outside testing.

**How it shows.** etcd dies, the backup's machine reboots, and etcd comes back empty. The primary lives, but `abreast restore-record` refuses on both, and advises `--revive`, which resets every connection. No data is lost.
With storage, the tester killed the primary too, and plain `restore-record` then brought everything back from the disks, with its connections. That doesn't help with `when_alone = "pause"` if the backup was down first.

**Cause.** A primary with a partner restores the record only on a promise from the incarnation that the record names. That incarnation may have taken over, and answered clients, before etcd forgot it.

**A design, untried.** The machine's next life could show that its last one never won an epoch: by its kept record, or with storage by its disk, as `RecordFromDisks` takes it.
The kept record alone is weak evidence, since it is not synced before output leaves ([bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md)), and a wrong yes would serve an old state without a word. So the disk should have to count, and be no later than the primary's.

**Test.** `PrimaryRestoresTheRecordThoughItsBackupHasRebooted` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc) is expected to fail.
