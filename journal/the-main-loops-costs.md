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

## Not built

- **Health checks on a timer.** In a profile with one request a round, no part of them took over 0.07 µs. That round's write to the link takes several µs.
- **One record for each connection,** shared by the rewriter, the codecs and the comparator. They have different lifetimes, and prefetching hides most of what it would save.
