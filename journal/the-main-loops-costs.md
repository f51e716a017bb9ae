# What the main loops spend on a request

**Problem.** At 500,000 requests/s a loop has 2 µs for each. Apart from system calls, the primary's took 2.6 and the backup's 2.0. Two thirds of that was waiting for memory: with 100,000 connections, a request missed the cache about twenty times, one after another.

**Method.** `build/main-loop-costs` runs two real `Node`s in one thread, with made-up guests and clients, and counts the processor time of each. It leaves out TLS, the kernel, and the transfers between cores' caches.
A lab could not be profiled, since other work crowded the machine.

## Each change

These are ns a request, at 32 requests a round, on a crowded EPYC. Each cell has the median and the range of five runs in turn. Each row adds one change to the row above.

| | primary | backup |
|---|---|---|
| before | 2,625 (2,285 to 3,367) | 2,033 (1,775 to 2,593) |
| A table that can be prefetched, and a connection's slot is fetched when its request goes to the guest | 2,114 (1,810 to 2,287) | 1,627 (1,361 to 1,761) |
| The codecs' contexts lie in that table and are prefetched, and the repeat filter doesn't wait | 1,637 (1,425 to 1,794) | 1,210 (1,016 to 1,371) |
| Queues of held output are used again, and checksums take four words at a time | 1,405 (1,275 to 1,613) | 1,034 (932 to 1,207) |
| the estimated floor | 700 to 1,000 | 800 to 1,000 |

The profile is now flat. Copying is first, with 0.25 µs for both loops and the driver together.

**Prefetching at the request.** The other way was to look ahead in the guest's ring. But a request names the connection that will answer, so the misses can pass while the guest works, also in a batch of one.

**A table of our own.** Boost's takes two misses in a row for a lookup, and has no call to prefetch. With linear probing at half full, the hash alone gives the lines. It costs memory: about 25 MiB more on a primary with 100,000 connections, by arithmetic.

## A whole pair

These are single runs on 32 calm EPYC cores, without storage: 2 million cards, 100,000 connections, and steps of 2 s. The build had the changes above, and patched stores.
A cell has p99 in ms, and then the shares of time in which the primary's loop and the backup's guest were busy.

| lab | packets gather | 150,000/s | 200,000 | 250,000 |
|---|---|---|---|---|
| as usual | no | 0.9; 0.94, 0.87 | 2.1; 0.95, 0.95 | 21; 0.96, 0.98 |
| | up to 100 µs | 1.1; 0.70, 0.77 | 1.8; 0.77, 0.91 | 72; 0.90, 0.96 |
| `--machine-cores 10` | no | 27; 0.94, 0.91 | | |
| | up to 100 µs | 21; 0.72, 0.75 | | |
| `--machine-cores 9 --client-rps 14` | no | 1.2; 0.95, 0.88 | 5.6; 0.95, 0.91 | 110; 0.94, 0.97 |
| | up to 100 µs | 1.0; 0.72, 0.71 | 2.3; 0.70, 0.80 | 31; 0.81, 0.95 |

- **The guest's one core is the limit,** at about 3.8 µs a request.
- **Gathering frees a quarter of the primary's loop,** for at most 0.07 ms at the median, and doesn't raise that limit. Those rows also prefetch the receive ring, which was not measured alone.
  By their slope, the loop takes about 1.4 µs for a request and 50 for a batch, most of that probably for the link's writes.
- **Ten cores gave a machine only two senders,** which were full: a frame takes 11 µs here.
- **Steering takes a frame to 7 µs,** and makes the load's own sends late: by 1.7 and 17 ms at p99, against 0.09. So it stays off by default, even with cores set apart.
- **With four cores a machine,** the main load's p99 was 4.5, 26 and 13 ms, and with gathering 19, 6.5 and 2.2. The backup's loop did the sending, and was over 90% busy.

## Senders follow the load

A machine was given a sending thread for each two cores, and at most eight. Under 33,000 frames a second only one is used, or none if threads don't spin. Packets gather for up to 250 µs.
These runs had the main load with 2 million cards, for 4 s each, without storage.

| | p50 ms | p99 ms | cores: primary, backup | stolen s |
|---|---|---|---|---|
| four cores a machine, three runs | 0.60, 0.58, 0.66 | 1.5, 1.3, 1.7 | 1.5, 2.2 | 0.2 at most |
| nothing pinned, one run | 0.107 | 2.9 | 2.3, 4.2 | 1.9 |
| `9392a07`, one run | 0.112 | 0.41 | 2.4, 4.4 | 0 |
| `solo`, one run | 0.036 | 0.15 | 4.0 | 0 |

On four cores the backup's loop is now half busy, for 0.45 of a core more. The longer gathering and the threads were not measured apart, nor was the light load.
A rising load had p99s of 1.0, 11 and 261 ms at 150,000, 200,000 and 250,000, with 6 s stolen. The same run of `9392a07` had 35 s stolen, and shows nothing.
So [the main load's p99](where-a-checkpoints-time-goes.md) has not been brought within 1.5 times `solo`'s, and twice the old highest rate has not been shown.

**That 2.9 ms was the host's.** These are three runs of 8 s in turn, with 2 million cards, no storage, and at most 0.02 s stolen. Every pair took 2.3 to 2.4 and 4.3 to 4.4 cores.

| | p50 ms | p99 ms |
|---|---|---|
| `9392a07` | 0.093, 0.122, 0.128 | 0.33, 0.49, 0.51 |
| before gathering and these senders | 0.084, 0.103, 0.102 | 0.36, 0.30, 0.38 |
| with them | 0.094, 0.100, 0.087 | 0.32, 0.32, 0.34 |
| `solo`, one run | 0.030 | 0.12 |

**A large machine keeps its earlier number of senders.** With eight of them on 16 crowded cores, `test_a_syn_flood` failed in one of three runs: the backup's loop waited 51 ms for a core, and the backup was dropped. [It has failed so with four too.](the-gates-phases.md)
The flood's bursts wake every sender. In three shorter floods in turn, the loop waited for a core for 2.3, 1.6 and 1.1 s in all with four, and for 2.5, 4.1 and 1.2 s with eight. No backup was dropped, and other work varied more than that.
But no run has shown a gain from eight. So there are now two on 4 cores, three on 8, four on 16, six on 32, and eight from 48.

[What limits a pair now](what-limits-a-pair-of-one-core.md) has later figures.

## Not built

- **A thread for the link's writes,** and dividing the loops by connection. By the slope above, the primary's loop is full near 500,000 requests/s. The guest and the image are full long before.
- **Health checks on a timer.** In a profile with one request a round, no part of them took over 0.07 µs. That round's write to the link takes several µs.
- **One record for each connection,** shared by the rewriter, the codecs and the comparator. They have different lifetimes, and prefetching hides most of what it would save.
