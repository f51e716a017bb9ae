# Bug 653: a restart beside a failing disk never ended

**Found by** outside testing.

**How it showed.** With the backup's disk full, the pair changed roles without end.

**Cause.** Only a replica whose disk counts obeys, so the other took over.

**Fix.** Neither obeys unless both disks count. The command refuses beforehand, and withdraws an order that a living primary has not obeyed in time. Letting every replica obey was the other choice, but a guest whose own disk is failing may be the last copy.

**Test.** `test_beside_a_disk_that_does_not_count_it_is_refused_and_harms_nothing`, in [test_restart.py](../../tests/system/test_restart.py).
