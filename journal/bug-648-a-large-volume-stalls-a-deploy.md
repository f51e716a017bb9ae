# Bug 648: a large volume stalls a deploy

**Found by** outside testing.

**How it showed.** With 1.5 GiB in a volume a deploy ran out of time, and the backup took over.

**Cause.** All files are copied twice, and sent to the backup, while clients wait.

**Fix.** Open, and not yet attempted: the files' pages would have to stay in place, as kept memory does. The command no longer says that clients waited 0 ms when the primary loses its place.

**Test.** `test_a_volumes_size_does_not_add_to_the_stall`, in [test_deploy.py](../tests/system/test_deploy.py).
