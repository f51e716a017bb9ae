# Bug 1090: a deploy leaked the old build's mapped files into the new one's memory

**Found by** outside testing.

**How it showed.** A server mapped a new segment of 100 MiB at each start, with `memory_mib = 256`. After one deploy it got `ENOMEM`, and after two no build could start.

**Cause.** The second fix of [bug 648](648-a-large-volume-stalls-a-deploy.md) leaves such a mapping in the image, where it counts as memory. A build that never maps that file can't unmap it either, and handed it on to the next.

**Fix.** Before a call is refused for want of memory, each named file's mapping that the build has not taken up is unmapped, so its bytes count as a file's again.

**What failed.** The first fix did that as the new build became ready. A tester showed that this brought bug 648 back (bug 1171): with 400 MiB, on crowded cores, clients waited for 7.4 s and not 0.2, though memory was plentiful.

**Not chosen.** To charge such a mapping to `guest.files_mib` would charge a sparse segment in full, and give `ENOSPC` in place of `ENOMEM`.

**Cost.** Until then the status counts it as memory. Clients wait for the copy when it comes, as they did at the deploy in 0.1.0.

**Test.** `test_one_that_the_new_build_leaves_alone_does_not_count_as_its_memory`, in [test_deploy.py](../../tests/system/test_deploy.py).
