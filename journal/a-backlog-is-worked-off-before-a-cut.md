# Working the backlog off before a cut

**Problem.** The pause covers every page that is open. A guest with little idle time let them pile up for 25 ms, stood still for one sweep, and made no effort for a cut. So under churn a cut had 1,300 to 1,600 pages.

**Four changes were tried.** None has been measured by itself, and no test has been run on them.

1. The scrubber gives way for up to 3 ms when a cut is near.
2. Sweeps are done in idle moments too, 32 MiB at a time. The less idle time there is, the more pages each has, and the cheaper each page is.
3. Before a cut, a guest with a backlog protects its pages ahead of input, and the sender waits for rounds to become short, for up to 8 ms.
4. Once the image's work takes 0.45 of a core, the helpers share jobs from 32 pages on, not 448.

One run each of 5 s, at full size, without storage, on a calm EPYC. Both columns still had lwIP, and [no prefetching](the-runtime-notes-lines.md). In the first the four were switched off, though a guest that was behind still sent `kPrepare`.

| p99; pause, ms; image threads' cores on both machines | without | with all four |
|---|---|---|
| shared churn | 76; 2.7; 3.8 | 31; 2.2; 7.1 |
| local churn | 126; 17; 5.9 | 289; 20; 7.9 |
| 150,000 requests/s | 346; 4.8; 0.9 | 141; 6.7; 0.9 |

**So the pause did not shrink,** and the target of 5 ms is far off. The medians were 4 to 102 ms, so input was queueing, and the guest probably had no idle time for change 2.
Under change 4 the image threads' largest cost by far is helpers that spin. At 150,000 requests/s their largest costs were scans of page tables and interrupts to other cores, whose caller has not been found.

**Not built.**

| Option | Why |
|---|---|
| Sweeping from another core | [Each page would cost the guest an interrupt](finding-dirty-pages.md), since the written pages are scattered. |
| Copying open pages aside, to compare after resuming | A copy reads the same cold lines of the guest, so it can at best about halve a pause that still grows with the load. And clients wait for the backup's confirmation, which it would delay. That is reasoning, not a measurement. |

**Next.** Repeat this with our own TCP and with prefetching, one change at a time, and count the pages of each capture.
