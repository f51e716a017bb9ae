# A microsecond for the runtime

**Problem.** The guest's one core took 6.4 µs a request on 100,000 connections, of which the runtime and lwIP took 3. To double the top rate with one server thread, the runtime may take about 1.

**The floor,** estimated. A request brings two packets, 40 ms apart, and each finds its connection cold. With a connection of six lines, its bucket, its segment and the rings, that is about 25 lines from afar. At 0.02 µs each, when many are fetched at once, they take 0.5 µs.

**What the profile showed,** once [lwIP had gone](a-tcp-of-our-own.md). This is one run of `guest_cost 100000 150 25000` under `perf`, on a crowded machine, while the runtime still noted pages and not lines. The runtime took about 1.75 µs.

| µs | where | what was done |
|---|---|---|
| 0.43 | fetching and finding connections | a connection in six whole lines, where it lay across seven or eight; prefetching twice as far ahead |
| 0.15 | scheduling the lifetime's timer, four times a request | inlining a function that returned its result in memory |
| 0.11 | noting writes | a list to flush that writes to no neighbour; watches that stay in place in their epoll's list |
| 0.09 | the heap | no library call to count bits |
| 0.09 | hashing each tuple twice, and walking its options twice | once each |

**Two meters.** `guest_cost` lets the guest sleep between batches, and over a third of its samples were in Linux's scheduler. With it, in turn on a crowded machine, lwIP took 2.61, 2.50 and 2.57 µs, and our own TCP 1.91, 2.06 and 2.29, the server's echo included.
`guest_rate` makes all packets beforehand, and keeps the guest fed.

**Not yet measured.** No step in the table has been timed by itself, and nothing here on a quiet machine. `guest_rate`, the six lines, the list to flush, the watches, the longer prefetch and `-O3` have never been compiled.

**Not yet built.** TCP divided by connection. `guest_rate` can bound both designs first: `--cores 2` puts the stack beside the server's thread, and four guests at once, each with a quarter of the connections, show the most that stacks which follow their threads could give.
