# What stops the sale load

**Problem.** `solo` carries the sale load at a p99 of 1.3 ms, and [a pair collapses](the-twin-rests-in-a-storm.md#what-is-left).

**The limit.** A request's work takes 40 µs on the EPYC that was used. The authorizer deals connections out in turn, so with skewed connections its busiest thread gets about 14.4% of requests (estimated).
That leaves the thread 46 µs for each, and so about 4 for faults and pauses together.

**What was tried.** Checkpoints overlapped while the twin rests, with no wait for pages to be protected, and with rounds of copying on the way to the cut. It passed 400 simulated storms. It showed no gain, so it was not taken.
Cuts that leave the threads' queues in the image were built too, for a twin that rests. But the twin did not rest in their run, so that says nothing of them.

**Figures,** of that build, with timers. They are single runs of 5 s on 32 cores, with 2,000,000 cards. Clients gave up after 8 s. No answer was wrong.

| Load | p50, p99, ms | Stolen, s | The twin | Faults a second | Whole pages compared a second | The image's thread is busy |
|---|---|---|---|---|---|---|
| `sale`, no storage | 3,725, 7,013 | 0.6 | ran | 159,000 | 165,000 | 59% |
| The same with `--work 24` | 522, 4,362 | 2.0 | rested | 87,000 | 92,000 | 78% |
| `sale` at 100,000 requests/s, with storage | 3,725, 7,046 | 3.0 | ran, and was dropped | 103,000 | 140,000 | 73% |
| `cores-rate`, no storage | 11, 94 | 8.3 | rested | 58,000 | 60,000 | 83% |
| The same with storage | 851, 5,738 | 7.6 | rested, and was dropped | 46,000 | 72,000 | 79% |
| Four cores at 350,000, no storage | 102, 3,725 | 0.4 | rested | 73,000 | 66,000 | 69% |

**What that shows,** in the order in which I would take it.

1. **Eight cores still fault about once a request, though their stores are patched.** One core takes 0.07. The likely cause, which was not traced, is that each core maps each page for itself.
   The fault log can't tell that first read from a write, so the page is then protected again and compared whole. With 16 GiB that would go on for many minutes. Either fill each core's page tables beforehand, or leave out the faults of instructions that only load.
2. **The twin did not rest at the full work,** with 7,000 miscompares a second. Probably a thread with a long queue passes for a long computation, which keeps the twin running for a minute.
3. **A core protects pages only when it is idle.** A cut waits for a batched protect on any core that is behind, and the busiest core is never idle. Checkpoints then took 30 to 100 ms to prepare.
4. **With storage the backup is dropped,** as "the link to the backup is too slow", although only the load is high. The store's work is on the image's thread, and took up to a third of it.
5. **The primary's main loop is 98% busy** at 350,000 requests/s in a pair, and at 500,000 in `solo`. The guest alone served 700,000 echoes a second on four cores, in batches of 32, in one run on a crowded machine.
6. The image's thread compares 16 to 28 noted lines for each request, where a purchase changes about four of the server's own.

**Wrong guesses.** I first took the busiest thread to be full even in `solo`, since the bare server's is. And I expected overlapping to halve the wait, but the pair is short of throughput and not of round trips.

**Built since, and not yet timed.** For the first, the faults of frequent instructions that only load no longer count as writes. For the second, a thread that keeps answering clients stays in the foreground for about 0.1 s more.
