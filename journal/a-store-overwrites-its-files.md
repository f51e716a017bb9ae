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

`./run bench stored --cards 2097152 --seconds 5` on the branch `store-trace4`, which has tracing and a switch for each change. **Each row is one run, on a 32-core VM whose host was not calm,** so p99 follows the stolen time more than the change.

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
