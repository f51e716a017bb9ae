# Bug 659: a restart lowered limits

**Found by** outside testing.

**How it showed.** A raised `memory_mib` was the old one again after a restart.

**Cause.** Only the limits on files were handed over.

**Fix.** A restart sends a deploy's records of all limits.

**Test.** `test_it_keeps_raised_limits_and_files_at_any_depth_with_their_numbers`, in [test_restart.py](../../tests/system/test_restart.py).
