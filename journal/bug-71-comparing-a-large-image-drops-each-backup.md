# Bug 71: before Linux 6.7, a large guest loses each backup

Found by: outside testing.

**How it shows.** With Debian 12's own kernel, a guest of 4 GiB at the main load drops each backup 0.6 s after it joins. The status says `protected` in between, and blames the link.

**Cause.** Such a kernel can't say which pages were written, so each checkpoint stops the guest and compares its whole image. That takes about as long as output may be held.

**Open.**

**Test.** `Overload.test_a_large_guest_keeps_its_backup_where_writes_are_found_by_comparing` in [test_overload.py](../tests/system/test_overload.py), which is expected to fail.
