# Bug 625: a revival listed only an empty disk

Found by: outside testing.

**How it showed.** `abreast restore-record --revive`, with only an empty spare up, reported success. Nothing served, and the two whole disks no longer counted when they came back.

**Cause.** The command listed every machine that answered, with or without a checkpoint.

**Fix.** A machine testifies that it has nothing that it could load, and is then not listed. If none is left, the command refuses and changes nothing. A machine now looks at its disk even if etcd has no record, so that it can tell.

**Test.** `test_a_revival_is_refused_where_no_machine_that_answers_has_a_checkpoint` in [test_disks_without_record.py](../../tests/system/test_disks_without_record.py).
