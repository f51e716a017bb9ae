# Where the main load's time goes

**Question.** With the default settings, the main load's p99 is over a hundred times `solo`'s. Which stage takes the time, and how far is each from what the hardware allows? Nothing was made faster here.

**Answer.** An answer takes about 8 ms, and the slowest 1% take 19. The hardware's limit is about 0.3 and 0.5. The machines mostly wait, and **what they wait for is the search for stray writes:**
it is nine tenths of each pause, and the rest that follows is as long again. The disks are an eighth of the wait, so a plain disk is hardly faster than the lab's drive.

## Method

One virtual machine with 32 EPYC cores and 128 GiB held the whole lab, and ran nothing else. The load had 40,000 connections, 60,000 requests/s and 4 GiB of filled cards. Every answer of every run was right, and no connection was reset.

```
./run bench stages --fill --seconds 30 --disk plain      # or --disk drive, --storage none, --mode solo, --mode kernel
```

That ran three times for each row, in turn, on `08e17576`. Between those runs came *traced* ones of 20 s. Their build noted when each step began and ended, and a second process read each thread's `schedstat` about every millisecond.
No run was long enough for a compaction. Times are in ms.

## What clients saw

| | p50 | p99 | p99.9 | p99 from the first request | the first second's longest | a later second's longest: median | worst | stolen, s |
|---|---|---|---|---|---|---|---|---|
| **default, plain disk** | **8.2, 12.3, 8.3** | **19, 24, 18** | 22, 28, 25 | 19, 24, 19 | 39, 43, 46 | 20, 28, 21 | 29, 41, 37 | 0.1, 0.5, 0.1 |
| the same, traced | 8.1, 130, 12.6 | 18, 346, 23 | 23, 426, 27 | 20, 342, 116 | 47, 67, 59 | 21, 320, 26 | 29, 735, 238 | 0.0, **121**, 0.1 |
| **default, the lab's drive** | **8.3, 64, 16** | **17, 629, 26** | 21, 734, 31 | 26, 625, 28 | 147, 79, 73 | 21, 144, 31 | 43, 1198, 43 | 0.1, **141**, 0.3 |
| the same, traced | 8.5, 12, 14 | 49, 25, 26 | 94, 29, 30 | 42, 26, 27 | 56, 68, 67 | 21, 26, 30 | 110, 35, 37 | 0.1, 0.7, 0.1 |
| without storage | 0.16, 0.16, 0.17 | 4.4, 4.4, 4.5 | 8.5, 6.0, 6.3 | 5.0, 4.5, 4.9 | 68, 42, 40 | 13, 13, 13 | 29, 17, 26 | 0.1, 0.1, 0.1 |
| the same, traced | 0.14, 0.17, 0.20 | 4.1, 4.7, 4.9 | 6.1, 7.1, 7.4 | 4.7, 4.8, 5.1 | 48, 27, 39 | 13, 14, 14 | 16, 22, 20 | 0.1, 0.1, 0.1 |
| `solo` | 0.042, 0.043, 0.063 | 0.15, 0.15, 0.30 | 0.24, 0.24, 1.4 | 0.15, 0.16, 0.30 | 8.8, 4.2, 12 | 0.5, 0.4, 1.0 | 3.2, 4.8, 5.8 | 0.0, 0.1, 1.6 |
| the same, traced | 0.044, 0.044, 0.050 | 0.15, 0.16, 0.17 | 0.22, 0.35, 0.29 | 0.15, 0.17, 0.17 | 6.7, 13, 11 | 0.4, 0.6, 0.5 | 1.0, 5.1, 3.9 | 0.0, 0.0, 0.1 |
| the bare server, with half the connections | 0.47, 0.17, 0.24 | 26, 30, 38 | 33, 38, 49 | 25, 30, 37 | 16, 14, 15 | 18, 13, 15 | 36, 44, 69 | 0.0, 0.0, 0.0 |

- **The bare server is no floor.** Linux's TCP fills its one core (95%), since the lab's network runs on the sender's core. It may also open only 20,000 files.
- **Calm runs differ by half, with nothing stolen.** The search took 1.9 ms in some and 3.2 in others, all of it processor time, and the median followed it at about four times that. Other tenants' use of the memory is my guess.
- In the two runs where an eighth or a sixth of all processor time was stolen, the pair fell far behind. It has little slack at this load.

## Each stage beside its limit

These are `waits_ms`, as p50 / p99, for each of the three runs. The percentiles of stages don't add up.

| stage | plain disk | the lab's drive | without storage | `solo` | limit | how the limit is counted |
|---|---|---|---|---|---|---|
| server | 1.0 / 4.1, 1.5 / 5.2, 1.0 / 4.2 | 0.9 / 3.5, 2.8 / 22, 1.9 / 5.8 | 0.055 / 3.4, the same, 0.055 / 3.5 | 0.012 / 0.057, 0.013 / 0.057, 0.019 / 0.11 | 0.012 / 0.06 | `solo`, which is never paused |
| twin | 0.2 / 3.5, 0.3 / 6.0, 0.2 / 4.5 | 0.1 / 4.1, 10 / 43, 0.6 / 5.8 | 0.10 / 2.2, 0.10 / 2.4, 0.11 / 2.4 | 0 | 0.03 / 0.09 | The twins run at once, so it is one crossing of the link, taken to be like a client's round trip beyond `solo`'s stages: 0.042 less 0.012, and 0.15 less 0.06 |
| checkpoint | 5.2 / 9.4, 6.6 / 13, 5.2 / 11 | 4.1 / 8.1, 24 / 78, 8.9 / 15 | 0 | 0 | 0.01 | In one sync's time come 8 requests. At the 0.8 µs that a page takes to compare, their pages take under 0.01 |
| disks | 1.1 / 3.9, 1.8 / 7.9, 1.1 / 3.9 | 2.0 / 7.6, 10 / 29, 3.4 / 8.1 | 0 | 0 | 0.2 / 0.3 | Half of the sync under way and then its own, or at worst two. `dd oflag=dsync conv=notrunc` took 0.11 to 0.16 for 4 KiB, 0.13 to 0.17 for 32, and 0.22 to 0.31 for 256 |
| total | 7.6 / 16, 11 / 22, 8.1 / 17 | 7.9 / 16, 50 / 130, 16 / 25 | 0.16 / 4.5, 0.16 / 4.2, 0.18 / 4.5 | as its server | 0.25 / 0.45 | Their sum |
| to and from the client | 0.6, 1.3, 0.2 | 0.4, 14, 0.6 | 0 | 0.03, 0.03, 0.04 | 0.03 / 0.09 | `solo`'s. This row is the clients' p50 less the total's |

**So the default is about 30 times its limit at the median, and 35 times at p99.** The limit for disks uses their mean sync, so its p99 is too kind. Two bare logs that outside testing timed on such a disk had 0.4 / 0.8.

## One checkpoint

These are medians from the first and the third traced run with a plain disk, and from the first with the drive.

| step | plain, 180 a second | plain, 124 a second | the drive, 192 a second | limit |
|---|---|---|---|---|
| the rest after the last pause | 2.31 | 3.81 | 2.29 | 0 |
| preparing for the cut | 0.09 | 0.13 | 0.09 | 0 |
| **the pause: searching the page tables** | **1.98** | **3.15** | **1.93** | 0: a pause should cost only what was written. It reads 1.1 million entries, at 2 to 3 ns each |
| the pause: comparing written pages | 0.15, for 185 | 0.28, for 264 | 0.17, for 197 | under 0.01, if cuts came as often as syncs |
| the pause: the journal | 0.03 | 0.17 | 0.03 | 0: it needs no pause |
| from the pause's end until the backup confirms | 0.7 | 1.1 | 0.6 | 0.03 |
| sealing and writing | 0.12, for 96 KiB | 0.25, for 172 KiB | 0.13, for 95 KiB | under 0.01, likewise |
| the sync, and its p99 | 0.41, 4.6 | 0.57, 5.7 | 1.20, 6.8 | 0.13 |

A cycle is one rest and one pause: 5.5 ms on average, in the first run. An answer waits for what is left of the one that it came in, often for all of the next, and then for the link and the sync.
One checkpoint in three or four also follows a miscompare. Then the twin is parked for a search of its own, of 2.4 to 3.4 ms.

## What the threads did

Per cent of one core, in the first run with a plain disk. The third was within three points of it. *Busy* is from the status, and leaves spinning out.

| thread | in its program | in the kernel | waiting for a core | on disk | what that was |
|---|---|---|---|---|---|
| the primary's loop | 54 | 46 | 0 | 0 | Busy 85: computing, and sending on the link, 38 MB/s both ways |
| the primary's guest | 64 | 28 | 0 | 0 | **Parked 48,** mostly spinning. Busy for the other 50, with 52,000 write faults a second |
| the primary's image thread | 27 | 49 | 0 | 0 | **Searching 42.** Comparing and sending 17 |
| the backup's loop | 50 | 50 | 0 | 0 | Busy 52 |
| the twin | 56 | 25 | 0 | 0 | Parked 19 |
| the backup's image thread | 32 | 19 | 5 | 0 | Applying 15, and searching 13 |
| the backup's senders, together | 21 | 68 | **34** | 0 | Sending 74. In the lab that includes the clients' kernels' receiving |
| each store | 2 | 4 | 4 | 2 to 3 | In a sync for 12 or 13; on the drive 27 to 29 |

Without storage the primary's guest is parked for 14 to 16%, and the senders wait for a core for 1 or 2%. In `solo` the loop is 51% busy, and the guest 59%.

**Threads wait for a core while two thirds of the cores are idle.** With storage the senders sleep between checkpoints. They are woken 240 to 380 times a second only to wait 0.8 to 1.2 ms, and a store's thread about 30 times, for 0.5 ms or up to 4.

## Why the slowest were slowest

For each second, the trace gives what overlapped its longest wait.

| | its wait | what went on meanwhile |
|---|---|---|
| a usual second, without storage | 12 to 14 | **Two checkpoints in a row.** The primary searched for 5 ms, and the twin was parked for 7 or 8. It fits an answer that differs and just misses a cut: it waits for that checkpoint, for the rest after it, and for its own. |
| a usual second, with storage | 20 to 29 | Three or four cycles: 10 to 13 ms parked, of which 8 or 9 searching, and 9 to 12 resting. The twin was parked for 5 to 12, the disks synced for 3 to 6, and the senders waited 5 to 9 for cores. |
| the two worst calm seconds | 110 and 238 | **Both disks stood still,** in syncs for 67 and 181 ms: they are one disk of the host's. Then the senders had the backlog to send. |
| the first second | 27 to 68 | It always began 8 to 23 ms after the first request, but once 89. The backup's loop spent 4 to 17 ms on the image thread's news in most runs, which it otherwise does in under 1. In all but one, the senders were in long calls for 14 to 76 ms in all, and waited up to 27 for cores. |
| `solo`'s first second | 7 to 13 | Senders that had slept waited 1 to 7 ms for a core, and the generator itself was 2 to 3 late. Once the guest's first batches took 8. |

## The tail that is left without the search

The search hides all else, so these traced runs of 20 s skipped it. **That is unsafe, and only for measuring.** Every answer was right, and no connection was reset.

| | p50 | p99 | p99.9 | the first second's longest | a later second's longest: median | worst | stolen, s |
|---|---|---|---|---|---|---|---|
| default, plain disk | 1.95, 1.93, 2.03 | 4.7, 4.5, 14 | 8.7, 8.9, 70 | 31, 41, 34 | 7.4, 7.4, 9.9 | 15, 18, 84 | 0.1, 0.1, 0.1 |
| without storage | 0.10, 0.12, 0.11 | 0.37, 0.40, 0.37 | 2.6, 1.3, 1.3 | 45, 17, 13 | **5.07, 5.08, 5.06** | 11, 6.0, 5.8 | 0.1, 0.1, 0.0 |
| the same, with `checkpoint.spacing_ms = 1` | 46, 1.1, 0.16 | 5201, 72, 0.68 | 6073, 98, 1.6 | 7942, 31, 22 | 203, 30, **2.6** | 8212, 210, 5.6 | **110**, **63**, 0.2 |

The first run of the last row failed the benchmark's limit of 2 s for a stall. Only its third was calm, so that row is one run's evidence.

**Each later second's 5 ms is `checkpoint.spacing_ms`.** The figure hardly varies, and all steps together overlap only about 1 ms of it: nothing is running. With 60 miscompares a second, one of them comes just after a checkpoint, and waits out the spacing.
With a spacing of 1 ms it fell to 2.6.

**The first second's wait has two parts.**

1. *The first install after 40,000 connections have opened.* In most runs without storage the backup's loop stood in its step that reads the link for 5 to 30 ms, with the twin parked. Often the primary's spent 3 to 8 on its guest's records in the same wait.
   With storage the backup's stall is in its step for the image's news. Both of those steps install a checkpoint. The comparator's commit, the release, the kept output and the guest's input each took under 1 ms of it.
   What is left is the table of offsets. `Rewriter::take_changes` and `Installer::install` go through every connection that has changed since the last install, on the main loops, and opening a connection forces no install.
   That last step is from reading the code: I did not time those two by themselves.
2. *A burst of pages, and threads that wake for it.* The primary's image thread went through 2,000 to 8,000 pages during that wait, where a usual round has 66. Helpers and senders that had slept then waited 3 to 20 ms for cores.

**With storage, cuts then come each millisecond** (`kSaveSpacing`), 880 a second, and the guest is parked for 21%. A pause is 0.23 ms, of which 0.15 is comparing 185 pages. Those are mostly pages that stay open: as many as in a cycle five times as long.
From a cut to its confirmation is 0.6, and a sync is 0.28. The third run's tail was the host's disk again: both syncs took 57 ms.

### Wrong guesses

- **That the first second is slow because memory is cold.** A second load in the same lab, with new connections, was no better: 38, 38 and 32 ms after the first loads' 23, 16 and 18. Its first install has the old connections' ends as well.
- **That woken senders land on the spinning loop that wakes them.** Next to none did, and at most 1% landed on another sender's core. I did not find whose core they wait for. Without the search they waited for 4 to 9% of the time, and no longer 30.

## What to do first

1. Take the search out of the pause. By itself that takes the default from 8 / 19 to about 2 / 4.6, and the p99 without storage from 4.4 to 0.4.
2. Let cuts follow the syncs, with no tick, and leave fewer pages open. The tick is then most of the median.
3. Take the table of offsets out of the install, or send it as connections open.
4. Let a lone miscompare have its checkpoint without the spacing.
5. Keep woken threads off busy cores.
