# Bug 657: a deploy chills the spare

**Found by** outside testing.

**How it showed.** A failure just after a deploy was answered alone, beside a spare.

**Cause.** Only the backup is given the new build beforehand.

**Fix.** Open, and not yet attempted: the spare should load the build before the cut.

**Test.** `test_the_spare_has_the_new_build_as_soon_as_the_pair`, in [test_deploy.py](../tests/system/test_deploy.py).
