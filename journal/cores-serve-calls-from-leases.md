# A core serves its thread's hot calls from leases

**Problem.** [Only core 0 ran the runtime](a-process-for-each-core.md). A thread crossed to it and back for each call, or [stayed there](short-stretches-stay-on-core-0.md) and held the others up.
A crossing costs 0.7 µs at best, and the authorizer makes five calls for a request. So four cores were slower than one.

**Options.**

| Option | Outcome |
|---|---|
| Every core runs the runtime, under one lock | Not built. It is as serial as before. Every core would fault on the runtime's pages, and a core that Linux takes away with the lock stops all. |
| A stack of TCP for each core, which follows the thread | Not built. It needs a ring, a heap and notes for each core, and locks for shared descriptors. It is the next step once core 0 is full. |
| **TCP stays on core 0, which leases sockets to the other cores** | Chosen. It needs no lock, and TCP gives it two functions. |

**How it works.** When core 0 lends a thread, it copies the unread bytes of each socket that epoll has just reported, or that the thread has just read, into [a lease](../src/guest/threads/lease.h). The lease also has the room that the socket is sure to have, and the position of its stream of entropy.
A read, a write or a draw takes effect by one compare-and-swap of the lease's counts. Core 0 polls for writes, and repeats them on the socket.
Any other use of the socket first recalls the lease, by one exchange of the same word. So core 0 never waits for a core, and threads may share descriptors and epolls. Clocks are two shared words.

A thread that finds a mutex held spins for about 10 µs on its own core, and a wake for which nobody waits stays there too. Both still pay for the trap, since glibc makes those calls itself.
`epoll_wait` still crosses, once for all its events. So do `recvmsg`, and sockets with over 4 KiB unread.

**Figures.** Three runs of 3 s each, in turn, on 32 EPYC cores, with 2,000,000 cards, 10,000 connections and no storage. Before is `770e7603`. After has the leases and the futexes, which were not measured apart. Times are in ms.
The host withheld 1 to 5 s of processor time in each of the third runs, and at most 1 s in the others.

| Load | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| `solo`, four cores, 400,000 requests/s | 8.9, 7.2, 11.1 | 0.32, 0.42, 0.29 | 21, 30, 40 | 5.3, 5.7, 0.87 |
| A pair, four cores, 250,000 | 39, 50, 591 | 6.1, 12, 36 | 101, 1,099, 3,876 | 33, 56, 129 |
| A pair, eight cores, `--work 32`, 110,000 | 148, 185, 172 | 7.4, 26, 141 | 2,215, 2,651, 2,986 | 87, 105, 1,938 |
| The same at 150,000, 2 ms apart | not run | 1,061, 1,300, 1,904 | not run | 4,933, 5,469, 5,838 |

So a pair still misses a p99 of 10 ms at each of these loads. Three causes are likely, and none has been shown. A cut waits for the longest queue while the other cores idle. A thread that never waits stops all input once 128 batches are open. And core 0 serves nobody while it stands in for an absent core.

**What went wrong.**

- At first a lease lasted until its next recall. A thread that slept for a second could then be told that nothing had come. Now a lease lasts 10 ms of the agreed clock, and gives `EAGAIN` only once.
- A rearrangement lost the field that says whether the socket blocks, so a blocking read gave `EAGAIN`. Four tests of `Cores` caught that.

**Tests.** [sharing_test.cc](../tests/guest/sharing_test.cc) holds four cores to the answers of one, with shared epolls, helpers, duplicates, bad pointers and cuts.
