# Bug 631: a large madvise spoilt every replay

Found by: outside testing.

**How it showed.** With the input log, a server gave back 96 MiB of zeros and answered with the time. After a power cut no replay matched.

**Cause.** A long call pauses by the pages that exist on its machine, and pages of zeros don't come back from a disk. So the replayed call ended many batches sooner.

**Fix.** Any batch in which a long call pauses or goes on is left out of the log, and its answers wait for a checkpoint. That covers `mmap`, `mremap`, `munmap` and mapped files too.

**Test.** `test_a_call_whose_pauses_depend_on_this_machines_pages_is_not_replayed` in [test_input_log.py](../../tests/system/test_input_log.py).
