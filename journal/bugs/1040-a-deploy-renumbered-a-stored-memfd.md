# Bug 1040: a deploy gave a stored memfd a new inode number

Found by: outside testing.

**How it showed.** A memfd in systemd's store of descriptors had another inode number after each deploy. Its times were new too. On Linux it is the same file.

**Cause.** The fix of bug 645 covered only files with names. A memfd's record had just its size, position and mode.

**Fix.** The record has the number and the three times too. An older runtime leaves them out, and the memfd is then new as before.

**Test.** `test_a_stored_memfd_keeps_its_number_and_its_times` in [test_deploy.py](../../tests/system/test_deploy.py).
