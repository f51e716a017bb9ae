# Bulk transfers on long paths

**Problem.** At a round trip of 40 ms, one connection got a twelfth of Linux's rate for a download, and with 1% of loss an eightieth. At most 256 KiB were in flight, a client's SACK blocks were ignored,
and Reno halved its window at each loss. An upload had a window of 512 KiB, and our SACK blocks could name only the first 64 KiB beyond a gap.

**The limit.** Linux's own buffers end at 4 to 6 MiB, which at 40 ms and with slow start gives 67 MB/s over 6 s. A hole keeps its buffer for one more round trip, so with loss it gets half of that. Its congestion control here is BBR.

## The design

| part | why |
|---|---|
| A [`Download`](../src/guest/tcp/download.h) is made only once 64 KiB are outstanding | 40,000 connections with small answers keep their size and their path through the code. |
| The send buffer follows from when bytes were written and acknowledged | The server can see its size, so it must not depend on how each twin cut its segments. |
| A scoreboard of holes, not of segments | An ACK costs as much as there are holes, and dirties few pages. |
| A loss counts as congestion only with a queue, or above 6% | Reno's rate at 1% and 40 ms is 0.44 MB/s, which is what was measured. BBR would need pacing, and so a batch for each burst. It was not built. |
| The reassembly queue holds runs | With 2,800 segments in a window, a list of segments would be walked for each arrival. |
| `SackBlocks` has 24 bits for an edge, and the window's scale is 64 | See "Formats". |

## Figures

`./run bench bulk --client-rtt 40`, in MB/s, on 32 calm cores, with the six labs of a row's commit side by side. Each cell is the range of three runs, and the old and new code took turns.
The new code here is from **before the last three mends below**, which have not been timed on a calm host.

| | upload | download | upload, 1% loss | download, 1% loss |
|---|---|---|---|---|
| bare Linux | 68.4 to 68.9 | 66.2 to 66.7 | 30.7 to 32.3 | 34.2 to 35.1 |
| old, `--storage none` | 11.1 to 11.4 | 5.3 to 5.4 | 2.1 to 2.7 | 0.41 to 0.44 |
| new, `--storage none` | 66.6 to 66.9 | 60.7 to 61.2 | 27.5 to 30.6 | 15.6 to 19.8 |
| old, with storage | 8.0 to 9.6 | 4.6 to 4.8 | 2.3 to 2.4 | 0.29 to 0.48 |
| new, with storage | 57.9 to 58.5 | 35.8 to 38.4 | 18.0 to 24.6 | 5.5 to 14.7 |

`./run bench bulk-beside --storage none`, in the same runs:

| | the download, MB/s | the load's p99 alone, ms | beside it |
|---|---|---|---|
| old, near | 206 to 244 | 0.30 to 0.35 | 0.93 to 1.3 |
| new, near | 223 to 261 | 0.31 to 0.41 | **21 to 39** |
| new, `--client-rtt 40` | 64.8 to 65.4 | 40.6 to 41.2 | 42.7 to 45.4 |

The last code was timed only on a crowded host, twice, at 1% of loss: 11.5 and 17.5 MB/s up and 15.7 and 22.6 down with `--storage none`, and 0.8 and 2.4 up and 7.7 and 9.4 down with storage. The slow upload with storage was not traced.
That host could say nothing of the p99 beside a near download, since the load alone had 75 ms.

At a round trip of 1.2 s, with storage and the last code, once each on a crowded host:

| bytes | Linux, s | the pair, s | the fewest segments | the pair's |
|---|---|---|---|---|
| 400,000 | 7.4 | 7.2 | 277 | 280 |
| 8,000,000 | 13.0 | 14.6 | 5,525 | 5,548 |

## What was wrong in the first version

It passed its tests, which drive one guest over a perfect model of a path. Each of these showed only in a lab, or by reading.

| fault | how it showed | mend |
|---|---|---|
| A deploy handed over only the first run beyond a gap | By reading. The client would have had to time out, and send again what we had SACKed. | All runs pass. |
| An upload had to bring 256 KiB in a quarter of a second to get a wider window | 0.88 MB/s with storage on a crowded host. An unscaled window can't bring that much beyond 65 ms. | A bucket that leaks 64 KiB a second. At 500 ms the window passes 1 MiB in under 16 round trips. |
| That window stood at 64 KiB for four round trips | 2 to 6 MB/s with loss. BBR leaves its start after three flat rounds, and then gains a quarter in eight. | It grows from 64 KiB on. 20 to 25 MB/s on the same host. |
| A near download grew its buffer too | The 21 to 39 ms above. Its 4 MiB waited in the pair's queues, ahead of other answers. | No window holds more than 140 MB/s put on its path. In the driver a near download has 300 KB on its way. Uploads got the same rule. |
| The window shrank again for each hole of one flight | A trace showed 5 MB falling to 2,896 bytes in 250 ms, and staying there. With nothing new to send, the frontier was at the end of recovery from the start. | Only the loss of a segment that left after the last shrinking counts. |
| Chance passed for congestion | The host cuts segments anew, so a lost packet is often two of ours, and 1% looks like 2 or 3%. | The share is taken over 2 MiB, not 512 KiB, and a queue must double the round trip. With the row above: 26 to 30 MB/s from the third second, where it was 6 to 14, once each on a crowded host. |

Starting the count of losses afresh at each shrinking was tried too. On a full line with a short queue it repeated 14% of the bytes, and without that 7%.

The seven cases of clients behind NATs and thin lines still held. The thirty tills of [bug 162](bugs/162-timers-filled-a-thin-line.md), whose answers are too small for a `Download`, took 59 s, with 772,858 bytes on the line.

## With storage and loss, after those mends

The download's 5.5 to 14.7 MB/s was from before them. At 1% of loss, on 32 cores that other work shared, Linux had 31 MB/s up and 34 down whatever the host's load:

| code | the host's load | runs | upload | download |
|---|---|---|---|---|
| mended | 14 to 17 | 5 | 19.1 to 28.2 | 20.8 to 26.1 |
| mended | about 70 | 3 | 9.1 to 16.0 | 12.7 to 14.5 |
| without the last two mends | about 70 | 3 | 3.5 to 15.5 | 1.0 to 5.7 |
| with [bug 460](bugs/460-a-full-send-buffer-is-taken-for-a-hang.md)'s fix | about 70 | 3 | 9.4 to 15.2 | 10.5 to 16.6 |
| and no queue ever counts as congestion | about 70 | 3 | 9.4 to 14.4 | 14.1 to 16.5 |
| with bug 460's fix | about 50 | 3 | 5.1 to 11.7 | 9.0 to 11.6 |
| the same with no loss, where Linux had 67 and 66 | about 50 | 3 | 25.6 to 36.2 | 14.7 to 19.4 |

The four rows at a load of 70 ran side by side. So the window's needless shrinking was the cause, and the pair now passes half of Linux's rate, unless its host is crowded.

The first guess was that the pair's own waits still pass for a queue. But ignoring queues gained no more than runs differ by, and a download would then not yield to a full line, so it was not kept.
On a crowded host the rate falls as far with no loss at all. Presumably checkpoints lengthen each round trip there, while the buffer ends at 4 MiB. That was not traced.

**A failover in mid-transfer.** With storage, at 40 ms, the primary was killed or cut off halfway through 60 MB: each way, with no loss and with 1%. In all eight transfers every byte was right, and no block of 250 KB took over 0.48 s.

## Formats

The wider `SackBlocks` changes the guest's `OutPacket` and the link's `Report`. [The rules](../docs/internals/compatibility.md) bind from 0.2.0 on, and this precedes it: the link's version is already above 0.1.0's, and the runtime's interface is a hash that changes by itself.
No store holds the blocks. The handover's records are unchanged, so a `Download` is forgotten in a deploy, and made again at a later write. They don't say our window's scale, so that must be added before the scale changes again.

## Left

- The pair's own waits count as a queue on the path. So with storage and loss, a download can back off when checkpoints are slow.
- A SACK block leaves only if it is among both twins' latest three. When one twin lagged, on a crowded host, Linux repeated 16% of an upload at 1% of loss.
- Connections that the server opens have no SACK, and so send as before.
- No upload was timed beside the main load, since the authorizer takes none.
