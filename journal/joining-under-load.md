# Joining without drowning the primary

> **Partly superseded.** The two passes remain, but [one controller](one-controller.md) now decides when a backup is dropped or admitted.

**Problem.** [Stalls of 13 s](overload.md#giving-up-sooner) with churn had been blamed on an enrolled backup. They came back twice in a row, 13.5 and 12.0 s, with no fault at all,
and a trace showed where: **during the first copy,** half a second after a backup had been dropped. Three things had come together.

- The guest was tracked from the copy's first moment, when the host is busiest. A profile gave 46% of its core to faults, about 3 µs each against the usual 1.2.
  It served 19,000 to 39,000 requests of the 60,000, input waited a second, and clients backed off.
- The rule that gives up a backup never fired. It compares faults with packets, and clients' repeats had swollen the packets, so a backlog passed for a flood.
- Dropping a backup gave less relief than it seemed to. The pages stayed protected, and each still cost a fault.

**What was done** (`f42a68f`).

- The first pass copies with no tracking at all. Then everything is protected, and a second pass compares the image with the shadow, which takes half a second.
- A replica that loses its peer unprotects its guest, from another thread.
- Repeats that are dropped don't count as packets. The rule now lives with the batcher, and calls a backlog shrinking if it would be gone in 2 s at its present pace.
- A join waits while input has a backlog, but for 4 s at most, so that a flood can't keep the pair unprotected.

Three joins with local churn at the main load then had no second with a wait over 100 ms. Before, each of three had one of 200 to 600 ms, and they took 6 to 8 s against 4 to 5.5 (Xeon, one run each).
Not built: pausing the copy while the guest is behind, since a client that always keeps it busy would stop a join for ever.

## A regression, and what it uncovered

On EPYC the main load's p99 during a copy rose from 10 to 53 ms. The Xeon showed nothing of it.

| | p99 in the copy, worst of six faults, ms | protected again, s |
|---|---|---|
| `548a849` | 10, 11.5, 9.5 | 2.6, 2.6, 2.1 |
| `f42a68f`, alternating with that | 54, 59, 53 | 4.3, 2.8, 2.8 |
| `548a849` again | 21, 11.5, 6.0 | 2.4, 2.4, 2.3 |
| `d015af5`, alternating with that | 2.4, 1.7, 3.0 | 2.9, 2.8, 2.4 |

**Wrong guesses.** The large sweep after the second pass: keeping up during that pass (`1b4ffe6`) moved the stall from the first checkpoint to the next few, and no more. Then the threads
that fault memory in, which had ended seconds before. Then the backup's limit on input, which made no difference.

**The cause** showed once the restorer's jobs were timed. Each took 3 to 4 ms, used no processor time, slept once, and ended on a multiple of 4 ms, the scheduler's tick.
So a helper of the crew was waking behind a busy thread, and the other three waited for it. While they did, more pages gathered, so the next job was large
enough to share too. Now the caller does any share that a helper has not begun (`ca92f4e`). That trap was there before, for every large checkpoint: the main load's p99.9 went from 2.6, 1.7 and 3.0 to 1.7, 1.3 and 1.1 ms.

Three more runs at `6435657` gave 2.2, 27 and 5.8 ms, so some stall in a copy remains, and is not explained.

**The price** of the second pass is up to half a second more without protection.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### A resync

1. `Spare::look_for_place` dials the primary, and checks that its `Welcome` is from [a twin](../src/protocol/environment/fingerprint.h). The spare becomes a `Backup`, whose status is `joining`.
2. `ImageSender` makes [two passes](joining-under-load.md) over the whole image, while the primary goes on releasing what [a keeper](../docs/internals/failover.md#keepers) holds. Writes are tracked only from the second, which
   sends what changed during the first. Hashes go before pages, so a replica that still has its old shadow is sent only the pages that have changed.
   With storage the primary's shadow follows its guest all the time, so the resync is sent from the shadow.
   On a link whose round trip is over 0.1 ms, a [`ResyncWindow`](../src/protocol/checkpoint/resync_window.h) keeps the resync from filling queues.
3. The first cut waits until the joiner has caught up, and in a busy takeover until 0.7 s after the old primary fell silent. At that cut, `Primary::stop_releasing` sends the joiner the last changes to [the table of connections](the-table-is-copied-before-the-first-cut.md), which `Primary::copy_table_ahead` has been sending all along. From then on input and output are streamed.
4. The joiner confirms that checkpoint, and begins to release. It gets no lease until the primary's own frames have left. As part of the install its guest checks the server's open files, and an ack tells the primary when that is over.
5. Only now does `Primary::keep_joiner` write the joiner into the record. Until then it can't take over, and the keeper goes on.
