# Bug 783: a replaced storage key went unnoticed until the next start

Fixed. Found by: a tester.

**How it showed.** `storage.key` was overwritten on running machines. The status had no advice, and `check --join` passed. After a power cut each machine exited.

**Cause.** `check` only parsed the key, and nothing read its file again.

**Fix.** Before `check` says that a machine can join, it tries the key on the service's store. A running machine rereads `key_file` with its certificates, and has advice while that is missing or differs.
`key_command` is not watched, since it may ask a key service. A store still opens only with its own key, so an operator who ignores both must have kept that.

**Test.** `StorageKey` in [test_upkeep.py](../../tests/system/test_upkeep.py).
