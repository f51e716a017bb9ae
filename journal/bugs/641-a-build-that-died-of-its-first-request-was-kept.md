# Bug 641: a build that died of its first request was kept

**Later:** what is left of this is [a limit, and costs the server only what a restart does on Linux](../a-servers-own-bug-costs-no-more-than-on-linux.md).

**Found by** outside testing.

**How it showed.** The build was ready, and exited at its first request. The state was lost, or the build crashed for ever, while the command said that nothing was lost.

**Cause.** The way back was given up as soon as the build was ready, before it had any input.

**Fix.** The trial gives the new build copies of up to 64 waiting requests, and holds its answers. The originals stay queued: the old build gets them after a rollback, and to the new one they are repeats that TCP discards. Real batches were the other choice, but a rollback would then have to undo the batcher, the rewriter and the comparator. The command no longer claims what it has not seen. A request that comes later, or on a new connection, still meets a build that has been accepted: see bug 642.

**What is left.** Once an answer of the new build's has left, no rollback is possible: the old build's state lacks it, which would break P1. A flaw that shows after that is bug 82.
Before that there is a gap: a service that is idle during the deploy accepts a build which no request has tried. `test_an_idle_service_outlives_a_build_that_dies_of_its_first_request` shows it, and is expected to fail.

**What failed.** A build was tried that stays in the trial until a packet waits, or the deploy's time is nearly up. With `--timeout 5` an idle deploy then took 5.1 s, and held the server for 4.7 of them, in which nothing that it sent by itself could leave.
The build was accepted all the same, and the first request after the command ended both servers. Any time limit only moves the gap, so it was not kept.

Without a limit the command could not return on an idle service. A new connection's request comes only after a SYN-ACK has left, which ends the trial too. The made-up client of [bug 647](647-a-reload-deafened-nginx.md) is no help: it has no request, and a deploy keeps its trial's state.

**Test.** `test_a_build_that_dies_of_the_request_that_waited_is_rolled_back`, in [test_deploy.py](../../tests/system/test_deploy.py).

## A deploy that returns while its build is on trial

A reviewer named this way, and it was built. If no request waits once the build is ready, the trial stays open with no limit, the build gets its timers, and the command returns. The first packet or output ends the trial: a request on an open connection is tried first.
Each row is one run on an idle pair without storage.

| after the command has succeeded | as it is | with the open trial |
|---|---|---|
| The build dies of its first request, on an open connection | The state is lost. | **The old build answers,** and the marked test passes. |
| It dies of its second | The state is lost (by the argument below; not run). | The state is lost. |
| It dies of the first request of a new connection | Likewise. | The state is lost: the SYN-ACK had ended the trial. |
| The build is sound, and the primary is killed 2 s later | The new build answers. | **The old build answers,** though the status had said `protected`. |

One of five other tests of deploys that were run failed too, since a backup that was killed and came back undid the deploy.

So it saves one request of a faulty build, and only for a server that hands its connections over, which no shipped example but the authorizer does. In return any failure silently takes back any deploy to a quiet service, a security patch included, for as long as it stays quiet. That is worse than the bug, and it was not kept.

## Why no deploy can close the gap

Suppose that the command has succeeded, and that both guests then die of a request. The service can go on only from a state that some machine has kept.

- **A state of the old build** may serve only if nothing of the new one's has left (P1). The request may come after any number of answers, so this covers at most the first. And it makes the command's word false: 0.1.0 promises that no failure brings the old build back.
  To keep both, the command would have to wait for a request, which an idle service may never get. Abreast can't make one up, since it doesn't know the protocol.
- **A state of the new build** has to hold every answer that has left. To keep such a state outside the guests, and to go back to it without the fatal request, is what storage does, and it is on by default. Without storage that is [bug 82](82-a-servers-own-bug-ends-both-twins.md), for any crash, whether a deploy came before it or not.

So what is left is no gap of the deploy's own. It closes exactly when bug 82 does.
