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

So the whole tail lay between the commit and its sync.

## Does anything tip over?

One run each of 6 to 8 s on a plain disk, against the tick of 1 ms in the same build. Stolen seconds are in brackets.

| | at the disk's pace | with the tick |
|---|---|---|
| `jvm`: requests a second, and p99 | 9,784 and 9.1 | 8,928 and 10.1 |
| `crowded`: p50 / p99. Neither changed epoch | 83 / 215 (4) | 118 / 214 (20) |
| `churn-local --churn 100` | 8.0 / 42 (11). Later, on `09a7b9c6`: 1.8 / 3.8 and 1.7 / 4.4 (0) | 2.4 / 4.9 (0) |

A slow disk was not timed. Its cuts are as far apart as before.

## The rows

The main load for 60 s, with `--fill --disk plain`, in turn. These include the end of the search and the changes to the store's thread, so they are not this entry's gain alone. No answer was wrong.

| | p50 | p99 | p99.9 | the first second's longest | a median second's | stolen, s |
|---|---|---|---|---|---|---|
| `6427e9cb` | 9.0, 9.0, 10.4 | 21, 24, 39 | 28, 33, 74 | 94, 59, 61 | 22, 20, 24 | 1.5, 7.5, 8.9 |
| `7c9a2014` | 1.9, 1.3, 1.5 | 10, 34, 6.0 | 16, 107, 22 | 51, 13, 8.3 | 11, 6.6, 6.8 | 49, 6.3, 18 |
| `09a7b9c6`, later, by itself | 1.5, 1.6, 1.1 | 13, 11, 10 | 50, 22, 21 | 52, 8.5, 7.6 | 7.8, 9.9, 5.4 | 31, 32, 16 |

**The target of 1 / 3 / 10 is missed in all six.** The whole lab also takes 30% more processor time, since more threads spin.

- One run of 5 s with 2,097,152 cards and nothing stolen had 0.95 / 2.1 / 3.4. That is too short and too small to show the target.
- Stolen time is not the whole reason. The run with the least had a p99 of 34, from a few seconds with waits of up to 148. **Those were not traced.** In such runs the thread that fills the store's blanks is on the disk for 10 to 15% of the time, which is the first thing to try.
- [The other rows](../docs/performance.md#latency-and-rate) ran for 8 to 20 s, and not in turn with the old commit. No run had a compaction.
- `headroom` had 20 / 52 in one run of 5 s with 2,097,152 cards, and only 130 cuts a second. By reading, a guest that is behind in protecting its pages makes each cut wait for its next batched protect. That was not tried.
- Ten connections at 300 requests a second, in an open loop, had a median of 2.5, since every thread then sleeps. A client that waits for each answer, `max-rate` and MariaDB were not timed.

## Each stage beside its floor

`waits_ms` of the run on `7c9a2014` with the least stolen, as the medians over its seconds. The floors are [the earlier entry's](where-the-main-loads-time-goes.md#each-stage-beside-its-limit).

| stage | before | now | floor | what is left |
|---|---|---|---|---|
| server | 1.0 / 4.1 | 0.12 / 0.44 | 0.012 / 0.06 | A pause of 0.2 ms in each 0.6, and the write faults |
| twin | 0.2 / 3.5 | 0 / 0.44 | 0.03 / 0.09 | Sixty installs a second |
| checkpoint | 5.2 / 9.4 | 0.54 / 1.3 | 0.01 | Half a period. Then about 180 pages are compared, sent and applied, one step after another |
| disks | 1.1 / 3.9 | 0.44 / 2.5 | 0.2 / 0.3 | The later of two syncs, and their tail |
| total | 7.6 / 16 | 1.3 / 3.6 | 0.25 / 0.45 | |
