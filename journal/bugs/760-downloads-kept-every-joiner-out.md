# Bug 760: four distant downloads kept every joiner out

Fixed. Found by: a tester.

**How it showed.** Default storage, clients 80 ms away, a link of 100 Mbit/s, 30 MiB of state. After the backup was killed, each join ended after 25 s with "the guest changed its memory faster than the link carried it".
Before [long paths were filled](../bulk-transfers-on-long-paths.md), it joined in 7 s.

**Cause.** A download's bytes are written to the image anew in each round trip, and each save of a lone primary queues them for the joiner. The brake slows a guest by time, but one turn of 40 ms refills every window.
In a trace, a turn added 12 MiB to the joiner's queue, and the longest hold carried 7 MiB away. The resync's throttle also came on for some milliseconds several times a second, and each time that ended the hold.

| option | verdict |
|---|---|
| Hold the guest through the throttle | A whole hold still carries less than a turn adds. Not built. |
| Hold it longer | Every client would wait for the downloads, and longer with each one more. Not built. |
| Queue a set of pages for the joiner, and not each version | That bounds the queue, but the windows would still be rewritten between rounds, so no cut would come. Not built. |
| Take the wide windows away while the pair can't carry them | Chosen. |

**Fix.** Batches already say when the pair has a backlog, as it has after a hold. At such a batch, [downloads](../../src/guest/tcp/flight_budget.h) fall back to the 256 KiB in flight that any connection has, and together they regain 2 MB a second.
A quicker return would fill the windows again during one hold, or just after the joiner's first cut. No format changes.

The case is now protected after 10 and 11 s, in two runs. Sixteen downloads with wide buffers on 1 Gbit/s, which were not protected 70 s after a kill, were within 5 s, once.

**Cost.** After any backlog of 120 ms, a lone distant download needs 2 s to have its 4 MiB again. On a pair that always has a backlog, downloads stay at 256 KiB for each round trip.

**Test.** `Downloads.GiveWayToABacklogAndComeBackSlowly` in [bulk_test.cc](../../tests/guest/bulk_test.cc).
