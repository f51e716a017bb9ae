# Bug 780: create ignored its own store

**Found by** a tester of the operator's commands.

**How it showed.** After a service was renamed, or its records were lost, plain `create` started it empty beside its whole store.

**Cause.** It judged only by records.

**Fix.** Segments in this machine's `storage.folder` count like a disk that a record lists.

**Test.** `test_plain_create_is_refused_beside_a_store_that_no_record_names`, in [test_disks_without_record.py](../../tests/system/test_disks_without_record.py).
