# Bug 622: save took an old disk for the latest

Found by: outside testing.

**How it showed.** A disk was put back to an older copy. `abreast save` succeeded there, and the archive lacked 300 confirmed answers.

**Cause.** The command had a weaker copy of a recovery's judgement. It knew neither the machine's notice nor that etcd can be rolled back.

**Fix.** It asks [the one judge](../one-judge-of-the-latest-state.md), with the word of each member of etcd, each machine and each spare. That takes a few seconds more if a machine is silent.

**Test.** `test_nor_is_one_that_has_been_put_back_to_an_older_copy` in [test_archives.py](../../tests/system/test_archives.py). The next test there has the rollback.
