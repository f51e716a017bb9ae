# What a pause holds, once the search has gone

**Question.** [With the search gone](a-watch-on-the-address-spaces-lock.md), a pause still compared about 180 pages. Could it cost only what was written? And are the image's threads what stops `headroom`?

**Answer.** At the main load half of those pages have been written, and to close the others sooner gains nothing. `headroom` seems to be stopped by a wait for sweeps, and not by those threads.

## Method

`./run bench main --cards 2097152 --fill --seconds 5 --disk plain`, on 32 idle cores of an EPYC, with counters in `take_all`. So the guest has 0.5 GiB, and not 4. Each row is one run, with at most 0.06 s stolen. No answer was wrong, and no connection was reset.

## The main load

| | p50 / p99 / p99.9, ms | pause, µs | whole pages in a cut; of them changed | faults a second |
|---|---|---|---|---|
| as it is, at 2,470 cuts a second | 0.95 / 2.1 / 3.4 | 136 | 101; 50 | 50,200 |
| A hot page stays open for 4 cuts, and twice as many each time that it comes straight back | 0.99 / 2.4 / 4.2 | 155 | 86; 54 | 57,900 |
| The same, and each comparison prefetches the whole next page | 0.96 / 2.0 / 3.4 | 139 | 84; 54 | 57,000 |
| as it is, with `patch_stores` | 1.06 / 2.4 / 5.1 | 151 | | |

- **Neither change was kept.** The first trades 15 comparisons of cached pages for three faults, which cost more. The second took a cold page from 0.58 to 0.50 µs in a program of its own, which is 2 µs of a pause.
- The other 57 pages of a cut are the runtime's. Of their 384 noted lines 258 had changed, so exact notes would save a third at most.
- `take_all` itself takes 7 µs, with the watch. The lab's whole life had two searches.
- **Patched stores stay off.** They gain nothing at this load, and [a server may read its code](bugs/670-node-copied-patched-code.md). They are for a guest whose core is nearly full.

## Higher rates

| | p50 / p99, ms | cuts a second | pause, µs |
|---|---|---|---|
| `main --rate 120000`, with the first change | 3.1 / 34 | 640 | 338 |
| `headroom` | 20 / 52 | 130 | 678 |
| `headroom` with `patch_stores` | 2.5 / 26 | 830 | 347 |

At 120,000 a second neither image thread had a function of over 8%, and over a fifth of the sender's time was polling. So shards would gain nothing yet, and were not built.

The pauses of `headroom` add up to a tenth of the time, and yet cuts are rare. A guest with few idle moments is [swept every 25 ms](sweeps.md), and each cut waits for the next sweep.
That was decided when only the connections that differ waited for a cut. With storage every answer does.
This cause is from reading the code, and fits the figures. It was not traced.

**To try next:** where the sink writes, let `ImageSender::await_protect` order the sweep at once, as it does while the twin rests. Time `churn` with it, since the wait is what spares such a guest. [That was done later](where-the-slow-seconds-come-from.md#a-cut-for-the-disks-orders-its-sweep).
