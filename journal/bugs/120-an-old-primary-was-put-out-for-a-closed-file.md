# Bug 120: a primary that had once missed a file was put out after a switchover

Found by: a tester of this round, by reading.

**How it showed.** A read had failed after a failover, since the new primary lacked the file. The server closed the file. After the next switchover that machine ended with "cannot be the twin", and the pair had no backup until it was restarted.

**Cause.** A guest's verdict that its machine lacks a file was never withdrawn. A primary ignores it, but the backup that it becomes did not.

**Fix.** The verdict is withdrawn as the primary becomes the backup, and the guest's next check looks at every open file, as a joiner's does.

**Cost.** The host and the runtime share one more word. If the file is still missing, that shows at once in lockstep, and at the next checkpoint in periodic mode.

**Tests.** `test_a_primary_that_once_missed_a_file_is_a_twin_after_a_switchover` in [test_last_copy.py](../../tests/system/test_last_copy.py); `LargeFile` in [files_test.cc](../../tests/guest/files_test.cc).
