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

**Built since.** For the first, the faults of frequent instructions that only load no longer count as writes. For the second, [a thread with a backlog gives way](a-thread-with-a-backlog-gives-way.md). The sale load itself has not been run with either.

## Where the faults are

The first of those was not the main cause. A small lab still took 0.78 faults a request:
`./run bench sale --cores 4 --threads 4 --rate 45000 --cards 1000000 --connections 4000 --seconds 7 --storage none`. In its calmest run, on 16 shared cores, the twin rested, a cut paused the guest for 0.28 ms, p50 was 4.6 ms and p99 12.6. Crowded runs had a p99 of up to 20 s.

So faults were tallied by instruction and address. This is one second of one crowded run, in periodic mode on three cores, with a backlog.

| Faults | Where |
|---|---|
| 17,200 | The runtime's own heap, mostly in `memcpy`. |
| 6,000 | A core's first use of a card, by either mapping. These halved within three seconds. |
| 1,200 | Locked instructions, which can't be patched. |

The first are probably receive buffers, which are not [noted](../src/guest/core/noted.h). One core frees each request before the next batch, so the same few pages serve them all. Several cores free them late and out of order.

**To try next,** none of it timed. Keep short chunks in noted memory. At a cut that no twin runs, have every thread give way, so that no core idles until the longest queue is empty. Then overlap the checkpoints again.

## The pause at a cut

All three were built, with the changes below, and run with timers. These are single runs of 8 s on 32 EPYC cores, with 100,000 connections and 2,000,000 cards.
Clients gave up after 4 s. The pair was protected throughout, and no answer was wrong. Times are means, in ms, of the four busiest seconds.

| Requests/s | Storage | Stolen, s | The twin | p50, p99 | Pause | Its capture | Lines left for that | The image's thread is busy |
|---|---|---|---|---|---|---|---|---|
| 150,000 | default | 4.6 | ran | 1,460, 4,009 | 18.9 | 9.4 | 179,000 | 74% |
| 135,000 | none | 0.2 | rested | 1,065, 3,423 | 5.1 | 2.5 | 11,000 | 45% |
| 110,000, running for up to 3.5 ms between cuts | default | 0.2 | rested | 1,342, 2,718 | 8.9 | 7.0 | 16,000 | 58% |
| 110,000, for up to 12 ms | default | 0.1 | rested | 1,032, 2,634 | 6.8 | 5.5 | 13,000 | 56% |
| 80,000 | default | 0.7 | ran | 49, 97 | 2.6 | 1.4 | 6,300 | 71% |

A run with all 16 GiB had not ended after 150 s, and gave nothing.

**What moved.** While the twin rests, faults that count as writes are down to 0.12 to 0.15 a request, and whole pages compared from 92,000 a second to about 25,000. A checkpoint is prepared in about 1 ms. The backup is no longer dropped.

**What stops it now** is the pause. It takes 29 to 38% of the time, and at 110,000 requests/s the busiest thread needs about 63%. So that thread's queue grows.
The capture is long because it gets all that was noted since the last one: notes were published only when a batch was finished, and none is while one thread has a queue. So a backlog lengthens the pause that causes it.
Notes are now published as each batch is taken too.

**The floor.** At 150,000 requests/s the busiest thread has 14% to spare. With 16 GiB, about half of its requests touch a page that its core has not mapped, at two faults each, which is about 6% (estimated).
A capture of 200 hot pages and the last round's lines should take 0.5 ms, so cuts could come every 7 ms or so. That leaves nothing for a p99 of 10 ms. Each core's page tables must be filled beforehand, and the hot pages copied aside, with the comparing left until the guest runs again.

| Change | Why | Kept |
|---|---|---|
| Chunks are in noted memory, up to 32 MiB. | Short ones alone left core 0 with 12,000 to 16,000 faults a second in a small lab with a backlog. | Yes |
| Threads give way at a cut that no twin runs, and get their unread leases again. | Without the leases each of their requests would go by core 0. | Yes |
| Nothing is compressed or deferred while the twin rests. | zstd had about 40% of the image's samples at each end. Comparing and sending took 6.0 µs a request at 80,000 with it, and 2.9 at 110,000 without. | Yes |
| The scrubber reads one core's page tables in each lap. | A slice took as many times longer as there are cores. Its share of the thread did not visibly fall. | Yes |
| A guest that is always busy puts off waking its twin. | By reasoning: it would take seconds to catch up. | Yes |
| Checkpoints overlap while the twin rests, with rounds on the way to the cut. | The guest can't afford cuts so often anyway. And 10 of the first 100 simulated storms found the backup's image wrong, which was [traced later](checkpoints-overlap-while-the-twin-rests.md#the-wrong-images). | No |
| A twin that was woken gives up after fewer miscompares. | It missed its own test's bound. | No |

No change was timed by itself, and the build that was kept differs from the one in the table by the last two rows and the publishing of notes.

## With what was kept

Single runs of `./run bench sale --cards 2000000 --seconds 6 --load patience=3 --load connect_rate=30000 --rate N`, on the same machine. The pair was protected throughout, and no answer was wrong. The old build was not run beside them.

| Requests/s | Storage | Stolen, s | The twin | p50, p99, ms | Mean pause, ms |
|---|---|---|---|---|---|
| 80,000 | none | 0.2 | rested | 6.0, 13.3 | 0.30 |
| 110,000 | none | 3.2 | rested | 8.7, 20.2 | 0.45 |
| 50,000 | default | 6.6 | ran | 19.7, 54.3 | 1.2 |
| 80,000 | default | 18.3 | rested | 20.6, 55.6 | 1.2 |
| 110,000 | default | 0.2 | ran | 1,091, 2,282 | 19 |
| 150,000 | default | 0.6 | ran | 1,174, and over half of the requests were given up | 26 |

So the sale load is still missed, and none of these rates holds a p99 of 10 ms. Where the twin rests, the pause is now near its floor. Each run also had one wait of 0.6 s or more outside its measured seconds.

**What stops it now: with storage the twin often doesn't rest.** It ran throughout in five of the eight runs with storage, at 5,600 to 25,000 miscompares a second, and in none of the three without.
I first blamed stolen time, which the second table rules out. Counters in a crowded lab showed `RunawayGuard::needs_twin` coming true, which keeps the twin running for a minute. That was late in the run, probably as the clients closed, with all eight threads counted as runaways.
Earlier, one thread at a time was counted for short spells, probably the one that accepts. A thread that accepts or closes answers nobody, so it never gives way. That this is the cause before the load, on 32 cores, is likely and not shown.

**To try next.** Count an accept or a close as an answer, and give way at those calls. Then fill each core's page tables beforehand, and time all 16 GiB.

## Why the twin did not rest with storage

The guess about accepts was wrong. Counters showed `needs_twin` true before the first client had come. Two threads counted as runaways as the server started, and the first save then parked the guest for about 2 s.
The guard took that time for a long computation, so the twin could not rest in the first minute, which covered every short run.

| Change | What it gains by itself | Kept |
|---|---|---|
| 1. Time that is spent parked is no computation. | The twin rests. In a lab on 16 cores, at 90,000 requests/s, p50 fell from 1,485 ms to 688, but the first of those runs had 12 s stolen. | Yes |
| 2. No twin is woken in a backlog. | Not timed alone. Such labs woke it in mid-backlog: pauses kept the guest under 90% busy, and fewer packets can pass for less load. | Yes |
| 3. In a rest, cuts are spaced by four times the guest's pause. They used to wait for as long again as the backup had worked. | 2.3 ms of p50 at 80,000, in one run. Not timed without storage. | Yes |
| 4. With storage a storm begins at 500 miscompares a second, and not 4,000. | Nothing at 80,000. It would give up the twin's guard against hangs more often. | No: commit `1d1885ce` |

`./run bench sale --cards 2000000 --seconds 5 --load patience=2 --load connect_rate=30000 --rate N`, with storage, in turn on 32 EPYC cores. The new build is commit `88948691`, which has timers and a switch for each change. No answer was wrong or missing.

| Build | Requests/s | p50, ms | p99, ms | Stolen, s |
|---|---|---|---|---|
| `6b7ce8b2` | 80,000 | 75, 54, 44 | 163, 108, 97 | 2.5, 0.9, 0.3 |
| 1 and 2 | 80,000 | 10.2, 9.8 | 39, 36 | 0.1 |
| **1 to 3, as kept** | 80,000 | 7.5 | 28 | 0.1 |
| 1 to 4 | 80,000 | 7.1, 8.0, 7.5 | 32, 39, 30 | 0.1 |
| 1 to 4 | 110,000 | 14.2 | 61 | 2.2 |

What was kept has not been run at 110,000, where the fourth may matter: a backlog that forms before the rest begins may never drain. On 16 cores at 80,000, p50 was 2,181 ms with 1 and 2, and 105 with all four and a longer first rest.

`sale-failover` at 60,000 stalled clients for 1,264, 890 and 466 ms before, and for 1,457 (2.3 s stolen) and 507 with all four. That spread hides any difference.
The main load with these cards, whose twin never rests, had a p99 of 5.54 ms before and 5.67 after, in one run each.

**What stops it now** is the image's thread. At 110,000 it is 77% busy on the primary and 64% on the backup. It compares 26 lines for each request, and the store takes about a third of its time.
A cut pauses the guest for 1.3 ms and is confirmed after 6.1, and only then does the next begin. So the target is still missed. Note fewer lines, and let the helpers make the store's entries.
