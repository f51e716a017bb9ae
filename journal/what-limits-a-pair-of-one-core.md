# What limits a pair of one core

**Problem.** With one thread and 100,000 connections, the highest rate at a p99 of 10 ms should be twice that of `9392a07`, so about 340,000 requests/s. And users get storage by default, with which that rate had not been measured.

**Figures.** These are single runs at `b5e030a4`, on 32 calm EPYC cores: `./run bench max-rate --cards 2097152 --load step_every=2`. The host stole at most 0.24 s.

| p99, ms | 100,000/s | 125,000 | 150,000 | 175,000 | 200,000 | 225,000 | 250,000 |
|---|---|---|---|---|---|---|---|
| `--storage none` | | | 0.9 | 1.2 | 1.7 | 19 | 24 |
| the default | 6.9 | 6.4 | 8.3 | 27 | | | |

**So it is 200,000 without storage, which misses the aim, and 150,000 with it.** The latter has no margin. A steady `headroom` with storage had a p50 of 16 ms and a p99 of 52, in a run from which the host stole 2 s and which was being profiled.

## Each stage beside its floor

In µs a request: the share of time that a stage was busy, over the rate. The floors are estimates.

| stage | at 250,000, without storage | floor | full at about |
|---|---|---|---|
| **each guest** | **3.8** | 2.4 to 2.9, of which the server's own is 1.4 | **260,000** |
| the primary's loop | 3.5, of which about half is for each batch | 0.7 to 1.0 | 350,000, with larger batches |
| the backup's loop | 2.7 | 0.8 to 1.0 | 370,000 or more |
| the senders, together | 9.6, most of it the lab's bridge and the clients' TCP | 1.2 and a card's driver | 620,000 with six |

| | at 150,000, with storage | | |
|---|---|---|---|
| **the backup's image thread** | **5.5,** and as much on three helpers, spinning included | 0.8 to 1.2 | **180,000** |
| the primary's | 4.3, and as much on three helpers | 0.8 to 1.2 | 230,000 |

**Without storage the next bottleneck is the guest's core, and the host can't move it.** Its profile is flat: the authorizer has 25%, noting writes 8%, TCP's timers 9%, and faults about 12%.
Twice the old rate would need it all to be within a few per cent of its floor, or TCP on another core.

**With storage it is the backup's image thread.** Without storage that thread may lag, since only a mismatch waits for it. With storage every answer does.
Compaction may have had a part in the step at 175,000 too. That was not recorded.

## The image threads' bookkeeping

Helpers share the comparing and copying. But one thread then goes over every page again, for the stale list, the shadow's log and the store's journal, and that was a quarter of the backup's profile. So:

- That pass prefetches the log's entry, and the lines that a helper has just written.
- Each helper keeps its findings in a list of its own. They had shared each cache line of one list.
- The journal finds a page's block by hash and not in a tree, reserves its next frame, and appends an entry in one piece.

**The gain is small.** These are samples of each image thread's processor time in 3 s, at 25,000 requests/s on crowded cores, in turn. The changes were not measured apart.

| | primary | backup |
|---|---|---|
| before | 2,017, 2,224 | 1,842, 1,777 |
| after | 2,011, 2,123 | 1,805, 1,721 |

That is 2 to 3%, within the noise, where I had expected 20. Most of the time only moved into the prefetches, probably because they wait for the page tables, and not for the lines.
The last of those runs changed its epoch once, with the machine five times overloaded. Its logs were not kept.

**Not built.**

- *Resuming the primary's guest before the journal has been told.* It would save about 0.1 ms of 7, and a failure between the two steps would leave changes out of the store.
- *Helpers that write the journal's entries themselves,* while the lines are in their caches. That is the next thing to try, with fewer lines noted for each request.
