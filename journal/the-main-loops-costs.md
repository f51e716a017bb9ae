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

## Not built

- **Health checks on a timer.** In a profile with one request a round, no part of them took over 0.07 µs. That round's write to the link takes several µs.
- **One record for each connection,** shared by the rewriter, the codecs and the comparator. They have different lifetimes, and prefetching hides most of what it would save.
