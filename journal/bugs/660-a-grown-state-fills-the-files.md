# Bug 660: a grown state filled the files

**Found by** outside testing.

**How it showed.** A new build enlarged its stored memfd before mapping it, and every write to a file then failed.

**Cause.** Unless the new mapping was just like the old one, the kept pages were unmapped into the file, and so charged to `files_mib`.

**Fix.** A kept mapping grows where it is, if the addresses behind it are free. Any other shared and writable mapping is filled straight from the kept pages, which are then dropped. So a build may also split or join its mappings.

At first the kept pages then stood in the way of a build that asked for their address, which a tester saw by reading. Such a mapping now claims them in place. If it can't, they go by way of the file, as before.

**Test.** `test_a_stored_memfd_can_be_mapped_at_its_old_address` and `test_a_stored_memfd_that_grows_still_counts_as_memory`, in [test_deploy.py](../../tests/system/test_deploy.py).
