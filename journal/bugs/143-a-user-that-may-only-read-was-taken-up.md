# Bug 143: a user that may only read etcd was taken up

Found by: a tester of this round.

**How it showed.** `arbiter.user` was changed to one without the right to write. A lone primary took it up, and paused until the file was put back.

**Cause.** New credentials were tried by a read.

**Fix.** They are tried by a swap that can't succeed, for which etcd demands the right to write.

**Cost.** None.

**Test.** `test_a_user_that_may_only_read_is_not_taken_up` in [test_upkeep.py](../../tests/system/test_upkeep.py).
