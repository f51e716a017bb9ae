# Cuts follow the disk

**The problem.** Without the search for stray writes, [the main load](where-the-main-loads-time-goes.md) still had a median of 2 ms, on a disk that syncs in 0.25. Cuts came on a tick of 1 ms, the first second had a wait of 20 to 70 ms, and without storage each second had one of 5.

## What the trace showed

- **The first second's wait is the table of offsets,** as reading had suggested. The first install after 40,000 connections had opened held the backup's loop for 19 ms with storage, and 9 without. Copying the 8 MB of memory that went with it took 1.8 and 0.9.
- **The 0.6 ms from a cut to its confirmation is no single step.** It is the pause, then applying what the pause found, and four threads that are each woken. See the last table.

## What was changed

1. **The guest goes first.** The sender reports the capture once the shadow has it. Its next step flushes the link, and then gives the store its notes and the commit. `send_changes` asserts that no commit is owed, and the simulator that no later checkpoint is described meanwhile. A link that ends just then pays the debt in `hand_over`.
2. **New connections are drift.** Once 1,024 have opened or ended, the twin is overwritten, under the same guards as for memory that differs. A table with two versions of each entry would have made the install's part of it free, but not the primary's list at the cut, nor the 8 MB. It was not built.
3. **The disk sets the pace.** The next cut comes when the primary's store has saved the last, or after the median time that this takes, whichever is sooner. 1 ms is now only the longest gap.
4. **The image's threads don't sleep between cuts that are under 1 ms apart.** On a crowded machine or a slow disk cuts are not so close, so no core is spent there.
5. **The spacing is an average over 40 ms.** Eight miscompares in a row now have their checkpoints at once. A spacing of 40 ms or more means what it did.

## What each gains

`./run bench stages --fill --disk plain`, for 7 or 8 s on 32 idle cores, with a traced build that skipped the search. **Each row is one run,** with under 0.1 s stolen, and adds to the row above. Times are in ms.

| | p50 | p99 | the first second's longest |
|---|---|---|---|
| before | 2.23 | 8.2 | 40 |
| 1 and 2 | 1.96 | 5.4 | 10 |
| a cut as soon as the last is saved | 1.87 | 6.0 | 19 |
| 4 | 1.57 | 5.5 | 10 |
| all of 3 | 1.27 | 4.8 | 19 |
| *instead:* with no rest for the guest | 1.25 | 9.8 | 13 |

The first row's p99 had slow syncs, so 1 and 2 are not shown to gain there. Without storage, 2 and 5 together took the first second's longest wait from 18.5 to 9.3, and a later second's from 4.8 to 2.9.

**The rest stays,** though the plan was to remove it. The guest runs for at least as long as it was paused. At the main load that binds no more, as the last row shows, and it is what keeps a heavy writer's share.

**A lone primary's save keeps the old order.** Its next checkpoint is described without the sender's word, so the commit must come before the guest goes.

**A mistake:** the first trace took the last seconds of the run, which were the closing checks. Only its clients' figures are used above.

## One checkpoint

From the run with all of 3: µs after the cut, as p50 / p99. Cuts were 472 apart.

| | primary | backup |
|---|---|---|
| the guest has parked | 17 / 82 | 67 / 315 |
| 180 pages are compared, or applied | 126 / 247 | 245 / 455 |
| the guest runs again | 138 / 296 | at once |
| the journal has committed | 180 / 342 | 279 / 514 |
| the store's thread takes that | 235 / 2,560 | 366 / 2,495 |
| it is synced | 561 / 3,276 | 710 / 3,625 |
| the gate opens | | 775 / 3,943 |

So the whole tail lies between the commit and its sync.
