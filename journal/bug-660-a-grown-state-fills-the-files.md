# Bug 660: a grown state fills the files

**Found by** outside testing.

**How it showed.** A new build enlarged its stored memfd before mapping it, and every write to a file then failed.

**Cause.** The kept pages are unmapped into the file, and so charged to `files_mib`.

**Fix.** Open, and not yet attempted: the kept mapping should grow or move.

**Test.** `test_a_stored_memfd_that_grows_still_counts_as_memory`, in [test_deploy.py](../tests/system/test_deploy.py).
