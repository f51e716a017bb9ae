# Bug 621: a disk with an old input log served

Found by: outside testing.

**How it showed.** With the input log and checkpoints 30 s apart, a store that was 3 s old served by itself beside an empty disk, and gave numbers out twice.

**Cause.** A machine told etcd only of its last checkpoint.

**Fix.** It also tells how far its log has been synced, and [the one judge](../one-judge-of-the-latest-state.md) demands both. That catches a missing log too. The notice has a new key, which an older release passes over.

**Test.** `test_a_disk_whose_log_has_been_put_back_does_not_serve` in [test_input_log.py](../../tests/system/test_input_log.py).
