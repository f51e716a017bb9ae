# Bug 290: an upload moved one small window for each sync

Found by: outside testing.

**How it shows.** With the default storage, an upload of 48 MiB took 3.5 s on a calm host, and 8 to 15 s on a crowded one. Clients timed out. Without storage it took 0.5 s.

**Cause.** An ACK is output, so it waits for a checkpoint on both disks. That takes 4 ms on a calm host, and 10 or more on a crowded one. [Our window was at most 64 KiB](../our-window-is-not-scaled.md), so 48 MiB needed 768 syncs, one after another.

| option | 48 MiB on a crowded host, one run each | |
|---|---|---|
| As it was | 4.9 to 15.1 s | |
| Checkpoints that wait neither for the last sync nor for the guests to protect pages | 7.0 to 20.4 s | The first guess, and wrong. It only cuts each window into more pieces, each of which still waits for a sync. |
| Overwrite the log, and so halve a sync | | Not built for this. Under crowding most of the wait is for a processor. |
| Let ACKs leave before the sync | | After a power cut the client would have forgotten bytes that the state lacks. |
| **A window of up to 512 KiB** | 1.5 and 1.7 s, beside 12.2 and 15.1 | Chosen. It helps a distant client as much. |

**Keeping the edge.** A scaled window ends a multiple of 8 beyond its ACK, so an edge that stands still is rounded back as the ACK moves. That is why the scale was once dropped. Now:

- The guest rounds its window up whenever data arrives, and really holds that much. So each guest's edge is exact, and only moves on.
- The lesser edge may be one twin's, and the lesser ACK the other's. The comparator then keeps back the ACK of the last few bytes, until the twins are level. That needs no memory of what was offered, so it holds across a takeover.

Segments of under 8 bytes would never shut such a window. So segments of under 64 bytes are not rounded for once 1 MiB is unread, or 16 KiB when memory is short. The edge may then go back by up to 7 bytes, as RFC 7323 allows.

Only a connection that has sent 256 KiB within a quarter of a second gets more than 64 KiB, and only from the half of the pool that is plentiful. SACK blocks still cover just the first 64 KiB beyond a gap.

**Tests.** `Buffers.ALongUploadGetsAScaledWindow`, `ComparatorTest.ScaledWindowKeepsItsEdgeWhileTheTwinWithMoreRoomLags` and [test_stored_latency.py](../../tests/system/test_stored_latency.py). Two simulated guests in three scale their window, and the oracle checks its edge in every segment.
