# Where the main load's slow seconds come from

**The problem.** A calm run of 5 s at 0.5 GiB had a p99 of 2.1 ms, and [runs of 60 s at full size](cuts-follow-the-disk.md#the-rows) had 6 to 34. None had had a compaction.
The suspects were the wait for a sweep, the thread that fills blanks, compaction, and stolen time.

**The answer.** On a calm host the p99 is 2.3 to 2.6, during a compaction too. Slow seconds are of two kinds: the host withholds the processor, or both machines' syncs stall at once on the one disk that they share.
Neither was mended. The wait for a sweep matters only at higher rates, and is gone where the disks need the cut.

## The trace

A throwaway build stamped each step of each checkpoint. For any step of over 1.2 ms it noted whether the thread had computed, blocked, been preempted, or none of those, which means stolen.
Each row is one run with `--fill --disk plain`, before the change below. Times are in ms.

| run | compacting | stolen, s | p50 / p99 / p99.9 | what the slow answers waited for |
|---|---|---|---|---|
| `main`, 40 s | no | 0.2 | 1.11 / 5.0 / 21 | Syncs of up to 36, on both machines, nearly all in the first 3 s |
| `stages`, 40 s | no | 1.1 | 1.29 / 3.5 / 6.3 | Half for syncs, and half for a cut that came late |
| the main load, 45 s after 55 | from second 16 | 0.1 | 1.10 / 2.3 / 5.0 | Syncs. The second in which the compaction began had a p99 of 8 |
| 1 GiB, 50 s, three runs | from about second 16 | 0.1 to 0.3 | 1.25 / 2.6 / 5.5, 0.96 / 2.2 / 5.3, 0.95 / 2.3 / 7.9 | Syncs, and each compaction's first second |
| the same, a fourth | from second 20 | 103 | 1.23 / 642 / 5,067 | The loops and image threads stood still for up to 30 at a time. Preparing a cut then took up to 0.4 s |

- **Sweeps are not it.** The primary had none in a calm run.
- **Compaction costs little.** It triples what is written, and the p99 stays under 3.
- **The long syncs came 15 to 20 s after both machines had written a whole image.** I take that for the host's own writing back, which can't be seen from inside.
- **The blanks are not cleared.** Most slow syncs fell while one was being filled, but that is from a third to most of the time. No run went without them.
- **Stolen time is amplified.** A pair that has fallen behind cuts rarely, and its backlog took 11 s to go.

## A cut for the disks orders its sweep

In `headroom` a cut took 17 ms to prepare, which confirmed [the guess](what-a-pause-holds.md#higher-rates). Now a sender whose sink writes orders the sweep at once.
One build with a switch ran both ways in turn. These are p99s in ms, of `curve-load` at 1 GiB with steps of 2 s, and under 0.6 s stolen.

| thousand requests a second | 80 | 95 | 110 | 125 | 140 |
|---|---|---|---|---|---|
| the cut waits for the next sweep | 3.5, 2.6 | 8.1, 3.6 | 34, 28 | | |
| it orders one | 3.2, 2.5 | 4.0, 3.8 | 14, 14 | 58, 18 | 60 |

The rest are single runs, as before and after.

- At 4 GiB, with 20 and 14 s stolen: 12 and 11 at 60,000 a second, 19 and 11 at 80,000, and 54 and 44 at 100,000.
- `churn-local --churn 200`, which the wait was meant to spare: 2,718 and 742. The disk limits both.
- **`headroom` gains nothing:** 881 and 1,300, at 0.5 GiB with 5 s stolen.

**Not kept:** the loop and the image's thread yield as they spin. One connection's p50 / p99 went from 3.0 / 6.4 to 2.0 / 3.7, in one run each. No system test has seen it, and it has not been timed on crowded cores.

## The main load's runs

`./run bench stored --link-rtt 0 --disk plain --seconds 60 --load warm_up=60` is the main load with `--fill`. Its first minute grows the log, so that each run compacted for 53 to 90% of its measured part. None saw that compaction end.
No answer was wrong, and no connection was reset. The first two rows ran in turn on one machine, and the third later on another. The last two builds differ by two small fixes.

| build | p50 | p99 | p99.9 | p99 with the first minute | the longest wait, with it | stolen, s |
|---|---|---|---|---|---|---|
| `6427e9cb` | 459, 20, 15 | 8,925, 633, 199 | 11,409, 747, 325 | 7,818, 1,082, 207 | 23,837, 2,464, 761 | 383, 172, 83 |
| `5d248db7` | 2.3, 18.5, 92 | 39, 304, 493 | 58, 390, 608 | 78, 338, 755 | 241, 771, 2,102 | 71, 281, 279 |
| `474995a2` | 1.27, 1.07, 1.14 | 2.59, 2.29, 2.44 | 5.2, 6.1, 4.9 | 2.4, 6.1, 5.3 | 39, 269, 109 | 0.3, 0.2, 0.2 |

The stolen time differs too much for the first two rows to give a ratio. The old build was not run on the calm machine. The long waits in two of the calm runs' first minutes were not traced.

## Each stage beside its floor

From the traced run at full size with a compaction: µs, as p50 / p99. The floors are [the earlier entry's](where-the-main-loads-time-goes.md#each-stage-beside-its-limit), and the server's own stage is from the run of `stages`.

| stage | now | floor | what is left |
|---|---|---|---|
| the server answers | 110 / 390 | 12 / 60 | Pauses, and write faults |
| the next cut is due | half of 426 / 719 | 0 | Cuts follow the disk, so this is the sync in progress |
| it is prepared | 29 / 196 | 0 | A hand-over between two threads |
| the guest parks | 17 / 88 | 0 | Its turn ends |
| its pages are compared | 97 / 194 | 10 | Half of them have not changed |
| they reach the backup, and are applied | 112 / 250 | 30 / 90 | Sealing and applying, one after the other |
| the backup commits | 22 / 117 | 0 | A hand-over |
| its store takes that | 6 / 573 | 0 | The sync before |
| it is synced | 318 / 775 | 200 / 300 | The disk |
| the gate opens | 11 / 120 | 0 | A hand-over |
| a client's whole wait | 1,100 / 2,280 | 250 / 450 | |

## The targets

[The figures](../docs/performance.md#latency-and-rate) are of `474995a2`. Only the main load has three runs of 60 s with a compaction, and no missed row has had two attempts here.

| row | target, ms | verdict | the stage that stops it |
|---|---|---|---|
| the main load's p99 and p99.9 | 3 and 10 | met on a calm host, once the first minute is over | Otherwise stolen time, or the sync |
| its p50 | 1 | missed | The sync, which an answer waits for one and a half times |
| on the lab's drive | p99 10 | met in two short runs | |
| 2 ms apart | p99 5 | met in one short run of two | The link's 2 ms, on top of the main load's p99 |
| without storage | 1.5 times `solo`'s p99 | missed, at three times | Not traced here |
| `headroom` | p99 5 | missed by far | Preparing and applying a cut, with guests and loops nearly full. It makes ten a second |
| `max-rate` | 200,000 a second | missed | The same |
| one client | p50 0.6 | missed | Threads that sleep, and are woken on each other's cores. A client in a closed loop was not timed |
| `fsync` mode, and MariaDB with it | | missed | That mode is not built |
