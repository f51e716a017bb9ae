# Bug 316: a crash's suspect was tried before a disk counted

**What happened.** `test_a_deadlock_is_undone_in_periodic_mode_too` failed once on a crowded host: the server stayed deadlocked.

**Cause,** from the logs and the code. The primary deadlocked, and rejoined its successor. The client's repeat deadlocked the successor 32 ms later, before the joiner's disk counted.
The joiner took over, and gave its guest the suspect input at once. A deadlock is undone only if the machine's disk counts, so this one was kept, and checkpointed.

**Fix.** A primary tries no suspect until its own disk counts, or its backup's. No answer could leave before then anyway.

**Test.** That test, in [test_crashes.py](../../tests/system/test_crashes.py), meets this order only by chance.
