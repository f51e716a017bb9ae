# Bug 812: a silent spare and a struck disk kept the service down

Found by: a review of the second fix of bug 255, which had brought it.

**How it showed.** The spare had been off for under a minute, the backup's disk didn't count, and the server crashed. The primary's disk then waited for the spare.

**Cause.** Any machine that showed no disk that counts was taken for one that might have gone on and forgotten it.

**Fix.** A silent spare is awaited only beside a machine whose disk did count, and now shows nothing. A notice with a later version than the record's is from before a restoration, and is not recent.

**Test.** `test_not_even_while_the_spare_is_off` in [test_bad_disks.py](../../tests/system/test_bad_disks.py).
