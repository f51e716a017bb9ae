# Bug 940: a crash went round the machines, and was never tried

Found by: the simulator, in part once a reviewer's objection was met, and its lanes could end in any order.

**How it showed.** A request crashed the primary, the backup took over, and the client's repeat crashed that one, again and again. Of 3,000 seeds 29 never finished, all in periodic mode. With the control lane always ending first it was 3 of 10,000, and the two that were traced were in lockstep.

**Cause.** The successor did not get the trial, or dropped it, in three ways.

| | fix |
|---|---|
| A twin that runs was taken to have had the fatal batch, and was sent no suspects. But the news of the death can overtake that batch. | They are sent after any crash, and after any death in a trial. A lone SIGKILL sends none to such a twin, so its failover is as quick as before. |
| A successor whose twin died too began anew, and lost the evidence against the accused. | It keeps an inherited trial that has evidence. |
| The end of another lane overtook the message, and nothing was read after that. | The control lane is read to its own end. With storage, a backup waits up to 30 ms for that end before it takes over. |

The same 3,000 seeds then passed. To have the crashed machine tell its suspects when it next joins was not built: with three machines it joins a crash later, when its evidence is stale.

**Cost.** Those 30 ms, when a link fails but its control connection stays open. A message that takes longer still costs one more crash.

**Tests.** `ClientsFinishSoonAfterARunOfCrashes` and `ATrialIsHandedOnWhicheverLaneEndsFirst` in [scripted_test.cc](../../tests/sim/scripted_test.cc), and `ASuccessorThatDiesTooKeepsTheEvidence` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc). No test reorders a real link's ends.
