# Bug 641: a build that died of its first request was kept

**Found by** outside testing.

**How it showed.** The build was ready, and exited at its first request. The state was lost, or the build crashed for ever, while the command said that nothing was lost.

**Cause.** The way back was given up as soon as the build was ready, before it had any input.

**Fix.** The trial gives the new build copies of up to 64 waiting requests, and holds its answers. The originals stay queued: the old build gets them after a rollback, and to the new one they are repeats that TCP discards. Real batches were the other choice, but a rollback would then have to undo the batcher, the rewriter and the comparator. The command no longer claims what it has not seen. A request that comes later, or on a new connection, still meets a build that has been accepted: see bug 642.

**What is left.** Once an answer of the new build's has left, no rollback is possible: the old build's state lacks it, which would break P1. A flaw that shows after that is bug 82.
Before that there is a gap: a service that is idle during the deploy accepts a build which no request has tried. `test_an_idle_service_outlives_a_build_that_dies_of_its_first_request` shows it, and is expected to fail.

**What failed.** A build was tried that stays in the trial until a packet waits, or the deploy's time is nearly up. With `--timeout 5` an idle deploy then took 5.1 s, and held the server for 4.7 of them, in which nothing that it sent by itself could leave.
The build was accepted all the same, and the first request after the command ended both servers. Any time limit only moves the gap, so it was not kept.

Without a limit the command could not return on an idle service. If it returned with the trial still open, the backup and the disks would have only the old build, and a failure would undo a deploy that it had reported.
A new connection's request comes only after a SYN-ACK has left, which ends the trial too. The made-up client of [bug 647](bug-647-a-reload-deafened-nginx.md) is no help: it has no request, and a deploy keeps its trial's state.

**Test.** `test_a_build_that_dies_of_the_request_that_waited_is_rolled_back`, in [test_deploy.py](../tests/system/test_deploy.py).
