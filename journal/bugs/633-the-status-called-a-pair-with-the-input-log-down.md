# Bug 633: the status called a pair with the input log down

Found by: outside testing.

**How it showed.** With checkpoints 8 s apart, most statuses said that nobody served, while no answer took over 0.13 s.

**Cause.** The wait for the disks was measured from the last checkpoint that had cleared output.

**Fix.** No wait is counted while both logs lead on from a checkpoint that has been saved, and [neither is late](632-the-input-log-hid-a-hung-disk.md).

**Test.** `test_the_status_says_that_it_serves` in [test_input_log.py](../../tests/system/test_input_log.py).
