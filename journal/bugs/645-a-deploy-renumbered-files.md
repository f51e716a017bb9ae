# Bug 645: a deploy renumbered files

**Found by** outside testing.

**How it showed.** A server that followed a spool by inode number booked one batch twice, and missed another.

**Cause.** The next guest numbered its files in the order of their names.

**Fix.** Each file keeps its number through a deploy or a restart, and so does the count of numbers that have been used.

**Test.** `test_files_keep_their_inode_numbers_and_none_is_used_twice`, in [test_deploy.py](../../tests/system/test_deploy.py).
