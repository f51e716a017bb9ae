# Bug 664: a piped archive was called damaged

**Found by** outside testing.

**How it showed.** `restore /dev/stdin` blamed a sound archive.

**Cause.** A pipe's size is 0.

**Fix.** What is no regular file is refused as such, since an archive is read out of order.

**Test.** `test_it_brings_its_command_along_and_is_saved_through_a_link`, in [test_archives.py](../../tests/system/test_archives.py).
