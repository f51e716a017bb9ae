# Bug 1090: a deploy leaked the old build's mapped files into the new one's memory

**Found by** outside testing.

**How it showed.** A server mapped a new segment of 100 MiB at each start, with `memory_mib = 256`. After one deploy it got `ENOMEM`, and after two no build could start.

**Cause.** The second fix of [bug 648](bug-648-a-large-volume-stalls-a-deploy.md) leaves such a mapping in the image, where it counts as memory. A build that never maps that file can't unmap it either, and handed it on to the next.

**Fix.** As the new build becomes ready, each named file's mapping that it has not taken up is unmapped, so its bytes count as a file's again.

**Not chosen.** To charge it to `guest.files_mib` meanwhile would charge a sparse segment in full, and give `ENOSPC` in place of `ENOMEM`. To unmap it only when memory runs short would leave the status and its alert wrong.

**Cost.** Clients wait for that copy, as they did in 0.1.0. So they do for a file that the new build maps only after it is ready.

**Test.** `test_one_that_the_new_build_leaves_alone_does_not_count_as_its_memory`, in [test_deploy.py](../tests/system/test_deploy.py).
