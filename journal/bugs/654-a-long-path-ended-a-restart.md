# Bug 654: a long path ended a restart

**Found by** outside testing.

**How it showed.** With a path of over 4,096 bytes in a volume, `abreast` exited at a restart.

**Cause.** Files were handed over by whole paths.

**Fix.** Such a file goes by its folder's number and its own name. Others still go by path, so the stream keeps its version.

**Test.** `test_it_keeps_raised_limits_and_files_at_any_depth_with_their_numbers`, in [test_restart.py](../../tests/system/test_restart.py).
