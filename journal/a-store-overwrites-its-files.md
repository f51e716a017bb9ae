# A store overwrites its files, and logs words

**The problem.** [With overlapped checkpoints](checkpoints-for-the-disks-overlap.md), clients waited mostly for syncs. Each took 2.3 ms, and a request took 1,000 bytes of the disk, or 2,500 with compactions.

## What a sync costs

One thread wrote and synced 1,200 times on an idle 32-core VM, once. A lab's disk is ext4 on a loop device on FUSE on the host's disk, whose own ext4 has no journal.

| p50 / p99, ms | the host, 16 KiB | a lab, 16 KiB | a lab, 64 KiB |
|---|---|---|---|
| appended | 0.24 / 0.43 | 0.83 / 1.61 | 0.98 / 1.96 |
| appended, `O_DIRECT` | 0.21 / 0.31 | 0.87 / 1.62 | 0.96 / 1.78 |
| overwritten | 0.19 / 0.36 | 0.47 / 0.96 | 0.54 / 1.28 |
| overwritten, `O_DIRECT` | 0.19 / 0.32 | 0.43 / 1.01 | 0.52 / 1.08 |

So overwriting halves a sync, and three fifths of what is left is the lab's own. `O_DIRECT` gains too little to be worth its rules of alignment.

## Where the files come from

| | |
|---|---|
| `fallocate` | Its extents are unwritten, so each sync still commits the journal. |
| Only reuse what a compaction frees | At the main load the first compaction ends after minutes. |
| Write zeros for the whole store at its start | That is two more images before the pair is protected. |
| **Reuse, and keep one blank ahead until then** | Chosen: [`Blanks`](../src/io/disk/blanks.h). Zeros go out 128 KiB at a time, without a commit of the journal. A store that has committed less than 16 MiB writes none. |

Stale frames in a reused file fail under the new segment's subkey, as torn ones do. `abreast save` locks the segments that it reads, and those are removed as before.

## Words

The link's deltas hold differences, which can't be applied twice, and so [can't lie among a base's pages](a-redo-log-of-the-shadow.md). But both ends know which words a delta changes, so the log now has those words' new bytes.
A request takes 420 to 530 bytes, where it took 960 to 1,030. The words go into the next frame at once. A server that rewrites the same lines between rare commits would fill the disk that way, so past 128 KiB the journal lists lines, as before.

## What each gains

`./run bench stored --cards 2097152 --seconds 5` at `cd56582d`, which has tracing and a switch for each change. **Each row is one run, on a 32-core VM whose host was not calm,** so p99 follows the stolen time more than the change.

| | p50, ms | p99, ms | one sync at p50, ms | bytes for a request | stolen, s |
|---|---|---|---|---|---|
| lines, appended (which began a compaction) | 12.5 | 47.2 | 2.98 | 2,570 | 3 |
| words, appended | 6.8 | 19.3 | 1.99 | 419 | 1 |
| **words, overwritten** | 5.1 | 18.5 | 1.06 | 413 | 1 |
| the same with 1,048,576 cards for 20 s, through two compactions | 4.7 | 13.3 | 0.87 | 1,040 | 3 |
| with one large blank begun at the start, in place of one after another | 4.2 | 9.0 | 0.80 | 417 | 1 |
| cuts 0.5 ms apart, with no rest and nothing deferred | 6.6 | 43.3 | 1.24 | 485 | 6 |
| both of those, and no `Pacer` | 3.8 | 6.8 | 0.69 | 517 | 0 |

Six earlier runs, in which the host stole 17 to 44 s, gave a p99 of 34 to 1,267 ms, and tell nothing apart.
At full size, in one calm run with `O_DIRECT` and no compaction, p50 was 4.4 ms and p99 8.0.

**So the target of 5 ms is still missed.** In the best run the backup had a checkpoint 1.6 ms after its cut, or 2.4 at p99, of which 1 is the distance. Its disk had it after 2.8, or 4.6: a commit waits for the sync before it, and then for its own.
The lab's drive serves one request at a time, so a second sync in flight would only queue there. Closer cuts took the guest's pause from a sixth of its time to a third, and the last row can't say what they gain alone, so they stay 1 ms apart.

## The floor

This adds up figures from above, and is no measurement. Without storage the same load has a p50 of 1.5 ms and a p99 of 2.1 to 2.4.

| ms | the median | about p99 |
|---|---|---|
| without storage | 1.5 | 2.3 |
| one sync of a lab's disk | 0.5 | 1.0 |
| **the floor of any design on that disk** | **2.0** | **under 3.3** |
| the wait for a cut, 1 ms apart | 0.5 | 1.0 |
| **the floor of this design** | **2.5** | **under 4.3** |
| measured | 4.4 | 7.5 to 8 |

So we took the target to be within reach of this design. Under load a sync takes 0.8 to 1.1 ms, which is about the time between cuts, so most commits also wait for the sync before.
We suspected the blanks' zeros, which each flush carries; the two commits of the file system's journal that begin a segment; dropping the page cache before a sync is reported; and the pages that are deferred until a cut is wanted.

## The suspects, timed apart

**None of them is the main cost. Compaction is, and a busy store [always compacts](bugs/319-a-crowded-disk-misses-the-promised-times.md).**

Commit `edeac45e` is `b5e030a4` with a tracer, and switches that change while a lab runs. Its `x.py` gives each set of switches a second in turn, three times over. All figures are of `stored` at full size, on a calm 32-core VM whose host stole at most 1 s in a run.
**Each table is one lab, or one lab for each row, and a row of the first has only 2.7 s of load.** So a p99 is uncertain by some tenths.

In the first lab, blanks had been written beforehand, and no compaction was under way. So it had no zeros to write, and began no segment.

| ms | clients: p50 | p90 | p99 | between cuts, p50 | one sync, p50 / p99 |
|---|---|---|---|---|---|
| as it is | 4.06 | 5.0 | 6.8 | 1.36 | 0.75 / 1.6 |
| `O_DIRECT`, so no page cache to drop | 3.92 | 4.6 | 6.8 | 1.34 | 0.73 / 1.4 |
| that, with no page deferred or hashed, and no wait for a window or a batched protect | 3.72 | 4.4 | 6.4 | 1.09 | 0.72 / 1.4 |
| all that, with a spacing of 0.75 ms | 3.62 | 4.4 | 6.5 | 0.90 | 0.70 / 1.5 |
| or of 0.5 ms | 3.79 | 4.6 | 6.5 | 0.62 | 0.69 / 1.5 |
| and no rest after a pause | 3.70 | 4.4 | 6.2 | 0.59 | 0.69 / 1.3 |
| and the store's and the image's threads never sleeping | 3.65 | 4.3 | 5.9 | 0.52 | 0.71 / 1.4 |

Everything together gains 0.9 ms of p99, for two more cores and more than twice the checkpoints. Cuts that are closer than one sync only queue behind it. None of it was kept: no step's gain in p99 stands clear of the noise, and what the third costs a tight link was not measured.

These are the stages of a checkpoint in the first row, as means, from the cut before it until the gate opens:

| ms | the middle half | the slowest 5%, but for the last 0.3% |
|---|---|---|
| the spacing | 1.02 | 1.19 |
| sending the deferred pages | 0.36 | 0.52 |
| the guest's pause | 0.27 | 0.44 |
| until the backup has it, with 1 ms of distance | 1.40 | 1.70 |
| until its store takes it up | 0.20 | 0.35 |
| sealing, writing and syncing | 0.87 | 1.09 |
| until the gate opens, which also takes the primary's sync | 0.10 | 0.74 |
| **in all** | **4.22** | **6.04** |

So the tail has no one cause. And "the floor" was too low: it took a sync for 0.5 ms where it is 0.7, counted one disk's tail where an answer waits for the slower of two, and left out the pause.

The other labs ran out of time before their traces were read, so only their totals are known. Each is over a mix of those switches, and so is the first lab's.

| | p50, ms | p99, ms | bytes for a request |
|---|---|---|---|
| blanks ready, no compaction: the first lab | 3.77 | 6.65 | 477 |
| blanks ready, in a compaction, as in all after the first | 4.52 | 10.4 | 1,408 |
| zeros being written, in a compaction, as in the first | 5.44 | 11.1 | 1,404 |

Zeros and new segments together cost 0.7 ms of p99 there. A compaction costs nearly 4, and we have not traced why it is so much: it triples the bytes of a sync, which on an idle disk adds about 0.1 ms.
A run of a few seconds never meets one. But at the main load the first begins after about 80 s, and the next follows at once, so **10 to 11 ms is the figure for a service that stays that busy.**

What could still meet the target is a smaller share of compaction in each sync, by [freeing the old base as the new one grows](bugs/319-a-crowded-disk-misses-the-promised-times.md), or [the input log](the-input-log.md) with a store that syncs only when output waits for it. Neither has been built.
