# Bug 338: a primary that can't send its image goes alone

One of 13,000 seeds with deploys showed it.

Only the image's lane of the primary's link was cut, for 1.8 s, while a deploy's checkpoint was on its way. The primary blamed the cost of checkpoints, and dropped its backup.
The warm spare could not be sent its changes either, and asked the standby to take over only when the primary's turn had ended. The primary went alone 10 ms later, before the standby had claimed the service.

**Cause.** It needs no deploy, only a late verdict. That one came after 0.9 s, so the winner got the least window, 300 ms. Its turn is at least 250 ms, counted from when the spare reads of the eviction. The 50 ms between the two were less than that read, the summons and the claim took.

| cure | |
|---|---|
| End the turn sooner | A warm spare of the main load needs about 200 ms. A sound winner would be cut short, and a sick standby would get the last turn. Not built. |
| The winner waits a little once a joiner has left | It misses a spare that never reached the winner. Not built. |
| **The first window is at least the turn and 150 ms** | Chosen. A standby that was measured to be sick is not summoned, so there the least stays 300 ms. |

It costs up to 100 ms more of stall, and only if the verdict came after 0.7 s and neither the spare nor the standby then gets anywhere.
The script failed with 15 of 400 seeds, and now with none. That of [bug 178](178-a-thin-link-stalls-three-machines.md) fails with 86 of 400 either way.

**Tests.** `APrimaryThatCannotSendADeploysImageDoesNotGoAlone`, and the planted bug `window_ends_before_claim`.
