# Bug 661: a failed disk barred a backup after a deploy

**Found by** outside testing.

**How it showed.** Without storage, a machine whose disk had failed joined before a deploy, and never after one.

**Cause.** It insisted on keeping a copy of the release's files.

**Fix.** Without storage, a joiner that can't keep them tries those that are installed, and the fingerprints decide. One that has neither still can't join.

**Test.** `test_without_storage_a_machine_whose_disk_has_failed_joins_after_a_deploy`, in [test_deploy.py](../../tests/system/test_deploy.py).
