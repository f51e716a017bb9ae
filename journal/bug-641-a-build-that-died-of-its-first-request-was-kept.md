# Bug 641: a build that died of its first request was kept

**Found by** outside testing.

**How it showed.** The build was ready, and exited at its first request. The state was lost, or the build crashed for ever, while the command said that nothing was lost.

**Cause.** The way back was given up as soon as the build was ready, before it had any input.

**Fix.** The trial gives the new build copies of up to 64 waiting requests, and holds its answers. The originals stay queued: the old build gets them after a rollback, and to the new one they are repeats that TCP discards. Real batches were the other choice, but a rollback would then have to undo the batcher, the rewriter and the comparator. The command no longer claims what it has not seen. A request that comes later, or on a new connection, still meets a build that has been accepted: see bug 642.

**What is left.** Once an answer of the new build's has left, no rollback is possible: the old build's state lacks it, which would break P1. A flaw that shows after that is bug 82.
Before that there is a gap: a service that is idle during the deploy accepts a build which no request has tried. `test_an_idle_service_outlives_a_build_that_dies_of_its_first_request` shows it, and is expected to fail.
A design, untried: stay in the trial until the first request comes, since nobody waits meanwhile. But the command could then not return on an idle service, nothing that the new build sends by itself could leave, and a new connection's request comes only after a SYN-ACK has left. Any time limit only moves the gap.

**Test.** `test_a_build_that_dies_of_the_request_that_waited_is_rolled_back`, in [test_deploy.py](../tests/system/test_deploy.py).
