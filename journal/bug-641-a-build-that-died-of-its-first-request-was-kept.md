# Bug 641: a build that died of its first request was kept

**Found by** outside testing.

**How it showed.** The build was ready, and exited at its first request. The state was lost, or the build crashed for ever, while the command said that nothing was lost.

**Cause.** The way back was given up as soon as the build was ready, before it had any input.

**Fix.** The trial gives the new build copies of up to 64 waiting requests, and holds its answers. The originals stay queued: the old build gets them after a rollback, and to the new one they are repeats that TCP discards. Real batches were the other choice, but a rollback would then have to undo the batcher, the rewriter and the comparator. The command no longer claims what it has not seen. A request that comes later, or on a new connection, still meets a build that has been accepted: see bug 642.

**Test.** `test_a_build_that_dies_of_the_request_that_waited_is_rolled_back`, in [test_deploy.py](../tests/system/test_deploy.py).
