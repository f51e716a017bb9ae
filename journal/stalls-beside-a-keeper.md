# Stalls beside a keeper, at the main load

**Problem.** A single fault may stall clients for 2 s. The audits `main-deaths*` showed 2.4 to 3.4 s beside a cold spare or a keeper, and with storage the pair was often not protected again within 15 s.

**How it was traced.** `tools/audit/story.py build/audit/TRIAL` merges the faults, the stalls and the machines' logs. A build that is on the branch `stalls-probe2` also logs each second where a lone primary's time goes.

## A guest was slowed for a joiner that it did not outrun

Every lone primary now saves while it resyncs, and a save that left over 8 MiB unsent passed for a guest that outruns the link. But the pass fills the link by itself, and a cold joiner can read nothing for 4 s
while its host finds it memory (`clear_page_erms` had 94% of its thread). The guest was then held for 58 to 84% of each second, to no purpose.

| during the first pass, unsent bytes are the guest's | `cut link until death`, beside a cold spare |
|---|---|
| always | 3.4 s was the longest stall of that seed |
| as far as saves have queued more than the pass, since the joiner's first answer | 3,871 ms. The guess was that a joiner is slow only before it answers |
| **as far as saves have had more of what the link has carried** | 584 ms, through the same silence of the joiner |

The price is that a guest which does outrun a thin link is found out later: once that has carried 8 MiB of its saves.

## A loser fetched an image that it had

After a second without a joiner the keeper's tail grows into a whole log, and the commits lie between the parts of that base. When the primary died 3.6 s after it had put its backup out, the loser took 2.28 s to load, and clients stalled for 5,031 ms.
Now an image of over 512 MiB stays out of a tail of under 512 MiB while a seat hears the loser. The load took 0.67 s, and the stall **2,157 ms, which still misses**: 0.48 s to find the primary lost, the load, 0.06 s to name a keeper, and 0.9 s after that.
The last is probably clients' backed-off timers and the backlog, and was not traced. With an empty tail the stall was 1,579 and 1,712 ms.

The price: for about 20 s at the main load, and for good on an idle service, only the two replicas' machines have the whole of such an image, where the keeper had it after about 5 s. The loser's silence ends that at once.
This only narrows the fault. The load grows by about 0.17 s for each second of the sickness, and the base comes in the end. **The fix is for the loser to follow the tail meanwhile,** which is not built.

## Not fixed

- **With storage a cold join takes 10 to 18 s,** and its disk up to 10 s more, so the audit's 15 s are missed. Without storage it takes 5 s. For seconds the pass falls from 900 MiB/s to 60 or 90.
  The joiner's image thread is saturated then, with faults of anonymous memory at the top of a flat profile. The guesses of a throttle and of a collapsed window were wrong: there was neither.
- **A lone primary has little slack.** Saves take 40 to 60% of its image thread, with the guest parked.
- **A plain kill misses 400 ms:** 462 to 1,290 ms. The takeover comes after 0.23 to 0.26 s and the keeper is named 10 ms later. The rest was not split up. With a cold spare the first saves compete with the start of its resync.
- A primary that restarts from its disk beside only a keeper sends its whole image first.

## All runs

On 32 cores. None lost an answer or released a byte alone, as far as it came to a verdict. Each is one run, and old and new were not run in turn. The middle two builds had the probe.

| build | trial, seed, faults | stolen | longest stall, ms | plain kill | unprotected for 15 s |
|---|---|---|---|---|---|
| before | `-cold` 13 and `-in-memory-keeper` 14, at once on 16 cores each | 26% | did not end | | |
| | `-keeper` 11, 3, likewise, perhaps beside those labs | 31% | 2,841 | 2,053 | 3 times |
| | `-in-memory-cold` 13, 5, beside that | 31% | 7,046 | 2,805 | |
| the first try | kills without storage, cold, twice | 1%, 0 | 644, 598 | the same | |
| | a kill beside a keeper, twice | 0, 4% | 689, 678 | the same | both times |
| | the same without storage | 0 | 462 | 462 | |
| | `-cold` 13, 5, cut short before its verdict | 4% | 3,871 | 1,290 | 3 times |
| | `-in-memory-keeper` 14, 5 | 3% | 5,031 | 1,282 | |
| both changes | `-cold` 13, 1 | 1% | 584 | | no: 13.6 s |
| | `-in-memory-keeper` 14, 5 | 0 | **2,157** | 506 | |
| as committed | `-in-memory-cold` 13, 5 | 0 | 683 | 683 | |
| | `-keeper` 11, 2 | 0 | 749 | | twice |
| | `main-deaths` 12, 2, cut short before its verdict | 0 | 1,272 | | |

*Stolen* is the time that the cores waited for the host, beside the time that they ran.

## What checks it

`SavesBesideResync`, whose first test fails without the change, a test of `Durability`, and the four tests of `Churn`. **The simulator and the other system tests have yet to be run with these two changes.**
No simulated image is large enough to reach the second, and only the runs above show that `hears_standby` arrives.
