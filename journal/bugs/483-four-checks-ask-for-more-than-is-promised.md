# Bug 483: four of the simulator's checks ask for more than is promised

Found by: four of 300,000 fresh seeds. Each verdict is one model's, from the trace and the code, and no second reader has checked it.

| script | complaint | cause |
|---|---|---|
| `stale_park_in_deploy` | P1: an ACK that the primary does not have | A joiner fails while a lone primary's slow guest is on its way to a cut, and a deploy then cuts again. The guest parks at the first cut and is resumed. `Host::resume_guest` takes that for the start of the trial, and so judges by a state from before the deploy's own cut. What left was in that cut's synced checkpoint. |
| `stamp_from_before_deploy` | the guest's clock went back | A primary that holds its guest cuts with the stamp of its last batch, and the trial's batches have had later ones. The real runtime never lets a stamp put its clock back: see `set_now`. The simulated one demands that no stamp tries. |
| `founded_twice` | the guest's clock has lost 6,338 s | The only machine loses the service 3 ms after it has claimed it, and the operator starts it afresh, with another clock. The oracle still holds it to the first. |
| `copy_reaches_last_touch` | P7: a disk that is too old serves | The check is right, and this run belongs to [bug 211](211-a-disk-that-has-lost-its-last-writes-can-serve.md). The first guess was that the copy had a later checkpoint, unsynced. A trace of the positions refuted that. |

My first guess for the first was that output of a deploy had left before the new build was accepted. But the primary had not yet logged that clients wait, so no trial had begun.

**Fix.** All three scripts had drifted, and passed with their own seeds. Each folder has a second one now, which fails without its fix. With the fixes, each passed all of 150 seeds.

| script | fix | before |
|---|---|---|
| `stamp_from_before_deploy` | The check stays, and the product changes: once a trial has passed, no batch has a stamp from before it. | 2 of 150 seeds |
| `stale_park_in_deploy` | A trial begins when the guest is resumed from the last cut that it was given, and not from an earlier one. The state that the checks go by is then the one that a rollback would restore. | 2 of 150, with complaints of P1 and P6 |
| `founded_twice` | The oracle forgets the first guest's clock in just the case in which it already allows a second founding: nothing has been released. | 17 of 150, with a slow arbiter that is rolled back |

**Test.** `NoCheckFailsWhereNoPromiseIsBroken` and `NoCutAfterADeployHasAStampFromBeforeIt` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
