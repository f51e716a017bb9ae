# Bug 632: the input log hid a hung disk

Found by: outside testing.

**How it showed.** With checkpoints 8 s apart, a hung disk stalled clients for 8 s.

**Cause.** Only a checkpoint showed that a disk was late.

**Fix.** A log that has synced nothing for 0.1 s, and has something to sync, is of no use until it has. Checkpoints then follow at once, and the disk is judged by those as before.

Not chosen: to judge the disk by its log. The log's first write makes a file of 32 MiB, which could have struck a sound disk.

**Test.** `test_a_disk_that_hangs_is_struck_within_the_promised_stall` in [test_input_log.py](../../tests/system/test_input_log.py).
