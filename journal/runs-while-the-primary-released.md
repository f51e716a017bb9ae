# Runs while the primary released

This was the page on performance until [the backup took over releasing](release-from-the-backup.md). It is kept as it was, and its "final system" is that of its day.
[docs/performance.md](../docs/performance.md) has today's figures.

At the main load, p99 is 0.33 to 0.49 ms (H). A server without a backup gives 0.10 to 0.14 ms, and periodic checkpoints 3 to 10.
A machine's death stalls clients for less than half a second, and a planned switchover for under 20 ms. On an overloaded host,
earlier commits [stalled for seconds](joining-under-load.md).
**Two targets are met only on a fast and quiet machine:** 150,000 requests/s, and a p99 of 25 ms with 500 MiB/s of churn.

The main load is 40,000 connections, 60,000 requests/s in an open loop, 16,777,216 cards (4 GiB), 0.1% of answers truly
different, `--inject stack`, and TLS on the link. Every answer is checked.

![The main load](images/main.svg)

## How it was measured

One virtual machine with 32 cores held the whole [lab](../docs/testing/benchmarks.md): both machines, etcd and the clients. So the link has
no real delay. [Separate machines](separate-machines.md) have a page of their own. Times are in ms, and each figure has a letter:

| | machine | commit | runs |
|---|---|---|---|
| **A** | AMD EPYC, otherwise idle, on a host with other tenants | `a3d5f81` | Three of 4 to 6 s, alternating with the [baseline](baseline.md) `4f49704` |
| **B** | the same | `3be170d` | Three of 5 s, alternating with `994e4c0`, the commit before [sweeps](sweeps.md) |
| **C** | the same | `0486a84` | Three of 3 to 15 s |
| **D** | Intel Xeon, nearly idle | `a3d5f81` | One of 4 to 18 s. All the plots are from these, but the switchovers' (`6fdb63f`). |
| **E** | 12 or 16 cores of that Xeon, while the rest were busy | as named | Only where latency isn't the point |
| **F** | AMD EPYC, as for A | `8230570` | Three of 6 to 10 s, alternating with the baseline, which ran only `main` and `uniform` |
| **G** | the same | `bb92f49` | Three of 6 s, alternating with `8230570` |
| **H** | the same | `6435657`, the final system | Three of 6 s, alternating with the baseline or with `548a849`, which is G's system |

These runs are shorter than the default 60 s. The EPYC machines differed from one set of runs to the next, and all carried less than
the Xeon.

```
./run bench main uniform storm-10 failover --seconds 6 --brief    # or any of the names below
```

Each run draws its plots under `build/bench/`.

## Targets

| target | measured | |
|---|---|---|
| Main load, skewed and uniform: p99 at most 5 ms and half of periodic's best, p99.9 at most 20 ms. The goal is 1 ms. | p99 0.29 to 0.49 (H), against 7.7 at best (`d015af5`). p99.9 1.0 to 2.1. | met, and the goal too |
| No real differences: no miscompare in 10 million, and p99 within 1 ms of solo | None in 10,078,891 (E, `a3d5f81`). p99 0.24 to 0.77, against 0.14 to 0.17 (A, C). | met |
| Storms: the full rate, p99 at most 25 ms, normal within 1 s | The full rate, p99 at most 5.3, normal within 0.27 s (A). `storm-10` had at most 5.0 (H). | met |
| A backup 5 ms late adds about 5 ms, and forces no checkpoint | p50 6.2 to 6.7, and none forced (A). | met, loosely |
| A backup frozen for 50 ms stays; a slow one is dropped within 2 s | It stayed, 15 times of 15 (E, `a3d5f81`). Dropped after 0.64 to 0.83 s (H). | met |
| Held bytes stay bounded at twice the load that the pair can carry | At most 1.5 MiB, and still protected. Clients waited up to 5.5 s (E, `a3d5f81`). | met |
| Churn of 500 MiB/s, shared and local: protected, p99 at most 25 ms | Local: protected, with p99 18 to 30. Shared: 4.7 to 79, and the backup was lost in one run of three (H). | **missed on EPYC** |
| A link of 2000 Mbit/s: the main load stays protected | Protected, p99 at most 0.45 (C). | met |
| The same with shared churn | Protected in three runs of three (H). | met |
| Where local churn outruns the link, the operator is told and no client waits 2 s | Told in status. Longest stall 22 (E, `0486a84`). | met |
| A machine dies: a stall of at most 500 ms, protected within 15 s, p99 at most 25 ms in the copy | 327 ms, 2.5 s and 27 ms at worst (H). | met, but for the copy in one run of three |
| A dropped backup catches up by differences | 88 to 98 MB, against 380 to 394 after a restart (H). | met |
| No false failover in thirty minutes | None, in 118 million answers (E, `3be170d`). | met |
| After a million connections, with failovers, tables are empty and memory is flat | Empty after 1.1 million, three times. Memory grew by 0.3% (E, `0486a84`). | met |
| 100,000 connections at 150,000 requests/s, p99 at most 20 ms | 1.3 on the Xeon (D). On EPYC 40, 232 and 207 (H). | **missed on EPYC** |
| At most 512 MiB beyond the image and its shadow | 360 to 375 MiB with 100,000 connections (H). | met |
| An idle pair uses under a tenth of a core | 0.07, 0.09 and 0.10, both machines together (the code of `023e5f5` or a little earlier; which commit was not recorded). | only just |
| A switchover stalls clients for at most 50 ms, and twenty reset nothing | The worst of twenty was 8 to 14 (H). Nothing was reset. | met |

The trade-offs that were run three times both ways are [finding dirty pages](finding-dirty-pages.md), how to prepare for a cut (in
the same file), [sweeps](sweeps.md) and [prefetching](a-cheaper-request.md). [Lanes](lanes.md),
[overload](overload.md) and [spacing](checkpoint-spacing.md) were run once each way.

## The main load, and the alternatives

| | | p50 | p99 | p99.9 | longest stall |
|---|---|---|---|---|---|
| `main` | H | 0.09, 0.12, 0.12 | 0.49, 0.33, 0.34 | 1.0, 1.1, 1.0 | 8, 6, 5 |
| the baseline | H | 10, 8.6, 8.2 | 40, 28, 28 | 56, 53, 55 | 121, 106, 105 |
| `main`, another set | H | 0.11, 0.14, 0.13 | 0.33, 0.40, 0.33 | 1.2, 1.2, 1.0 | 5, 7, 6 |
| `548a849` | H | 0.13, 0.14, 0.12 | 0.46, 0.38, 0.33 | 2.2, 3.5, 1.6 | 15, 12, 9 |
| `uniform` | H | 0.12, 0.14, 0.11 | 0.34, 0.42, 0.29 | 1.1, 2.1, 1.0 | 6, 6, 6 |
| `548a849` | H | 0.15, 0.14, 0.12 | 2.2, 0.56, 0.38 | 6.4, 3.2, 4.1 | 14, 11, 11 |
| `main` | G | 0.11, 0.10, 0.12 | 0.34, 0.28, 0.34 | 1.0, 1.4, 1.3 | 5, 6, 6 |
| `main` | F | 0.15, 0.12, 0.12 | 0.68, 0.35, 0.39 | 2.2, 1.4, 1.5 | 11, 10, 9 |
| the baseline | F | 17, 8.5, 9.4 | 65, 27, 28 | 91, 56, 56 | 202, 109, 100 |
| `uniform`, where the baseline lost its backup each time | F | 0.14, 0.09, 0.11 | 1.1, 0.57, 0.33 | 3.2, 4.8, 1.9 | 10, 23, 8 |
| `main --mode solo` | F | 0.03, 0.04, 0.02 | 0.13, 0.14, 0.10 | 0.2, 0.3, 0.2 | 2, 4, 6 |
| `main` | A | 0.11, 0.12, 0.11 | 0.47, 0.37, 0.52 | 1.7, 1.1, 2.1 | 8, 10, 9 |
| the baseline | A | †, 25, 9.4 | †, 77, 34 | †, 124, 61 | †, 211, 119 |
| `uniform` | A | 0.11, 0.13, 0.11 | 0.57, 0.70, 0.75 | 1.9, 3.0, 3.8 | 10, 9, 12 |
| the baseline | A | †, †, 21 | †, †, 77 | †, †, 93 | †, †, 212 |
| `identical` | A | 0.14, 0.10, 0.10 | 0.77, 0.24, 0.27 | 2.6, 0.5, 0.8 | 5, 4, 7 |
| the baseline | A | 1.4, 5.7, 1.4 | 16, 17, 19 | 20, 21, 22 | 21, 22, 22 |
| `main` | D | 0.09 | 0.42 | 1.2 | 5 |
| `main --mode solo` | C | 0.04, 0.04, 0.04 | 0.14, 0.17, 0.15 | 0.3, 0.4, 0.3 | 3, 5, 3 |
| `main --mode periodic --set checkpoint.period_ms=1` | C | 1.2, 1.1, 1.1 | 9.6, 11.9, 12.3 | 14, 18, 19 | 16, 21, 25 |
| `main --mode periodic`, every 2 ms | C | 2.0, 2.0, 1.9 | 10.4, 9.8, 10.2 | 14, 16, 15 | 19, 20, 17 |

† The baseline had no backup in that run, or lost it, so it has no figure to compare.

On the Xeon, periodic's p99 is 3.2 (`fb67f0e`, one run). Why it is about 10 on EPYC is not known. It is not the checkpoints: timed at that commit, they never
came over 4 ms apart.

At the main load (D) the primary uses 4.3 cores and the backup 2.5, each has 8.4 GiB of memory, and the link carries 54 MB/s. There
are 56 checkpoints a second, and the guest pauses for 0.08 ms in each.

`endurance` (E, `3be170d`) ran for thirty minutes while the machine had more threads ready to run than cores. It made 93,513
checkpoints and never changed epoch. Its p99, of 29, is that machine's.

What a user would pick instead is the bare server behind keepalived (E, `0486a84`, three runs). Here that could open only 19,900
connections. Its p99 was 0.25 to 2.1, and once 12. When the primary was killed:

| | connections lost | wait |
|---|---|---|
| `keepalived`, advertising every second | all 19,900, and the server's state | 3,019, 2,845, 3,040 until a new connection was served |
| `keepalived-fast`, every 10 ms | the same | 39, 39, 32 |
| Abreast (D) | none of 40,000 | 218 |

## Storms and backlog

![10% of answers differ, for the middle third](images/storm-10.svg)

| A | p99 in the storm | the baseline's | requests/s, least | normal after, s |
|---|---|---|---|---|
| `storm-1` | 1.4, 1.9, 2.7 | †, 101, 57 | 59,803 | 0.03, 0.01, 0.08 |
| `storm-10` | 5.2, 5.2, 5.2 | 147, 133, 84 | 59,939 | 0.10, 0.01, 0.05 |
| `storm-bursts` | 3.1, 3.4, 3.6 | out of time, 101, 66 | 59,802 | 0.09, 0.05, 0.05 |
| `storm-busy-cards` | 5.1, 5.3, 5.0 | out of time | 59,659 | 0.01, 0.04, 0.02 |
| `storm-races` | 4.9, 4.9, 5.0 | †, 88, 111 | 59,996 | 0.07, 0.27, 0.08 |

A storm is a third of the run.

- `late-backup` (A), 5 ms late: p50 6.7, 6.2, 6.3 and p99 9.6, 7.5, 7.3. Its p50 was 5.1 at `e46c1d5`. Since then input
  [gathers before a slow link](gathering-input.md), which probably accounts for the difference; `link.gather_us = 0` turns that off.
- `frozen-backup` (E, `a3d5f81`): the longest stalls were 60, 62, 86.
- `slow-backup` (E, `0486a84`): they were 596, 517, 597.
- `overload` (E, `a3d5f81`, one run) offered 399,692 requests/s, of which 193,491 were served at the time. Memory grew by 54 MiB.

## A machine dies

![Each role killed, paused and cut](images/failover.svg)

| `failover` | longest stall | protected after, s | p99 in the copy | MB over the link |
|---|---|---|---|---|
| kill primary (D) | 218 | 3.2 | 1.5 | 425 |
| kill backup | 127 | 3.4 | 1.7 | 421 |
| pause primary | 317 | 2.8 | 2.2 | 90 |
| pause backup | 135 | 2.6 | 2.8 | 85 |
| cut primary | 222 | 2.4 | 1.3 | 90 |
| cut backup | 123 | 2.2 | 0.5 | 82 |
| the worst of the six (H) | 327, 241, 309 | 2.5, 2.5, 2.5 | 2.2, 27.3, 5.8 | 394, 392, 386 |
| the worst of the six (F) | 413, 432, 290 | 3.0, 2.4, 2.4 | 3.5, 24.8, 3.0 | 440, 437, 434 |
| the worst of the six (C) | 424, 345, 415 | 2.4, 2.6, 2.4 | 16.1, 8.8, 14.1 | 391, 394, 390 |

`redial` (E, `0486a84`, three runs) made 1.12 to 1.16 million connections through six failovers. Both machines' memory together grew
by 32 to 45 MiB, and was level by the last two readings. Its longest stall was 1,038 ms: a SYN that a failover swallows is repeated
after a second.

![Twenty switchovers](images/switchover.svg)

| `switchover`, twenty in a row | the longest wait in the worst | in the median one | the longest that the command printed |
|---|---|---|---|
| H | 13.6, 9.5, 8.2 | 6.7, 5.7, 6.4 | 10.4, 7.5, 7.1 |
| F | 12.4, 9.8, 9.1 | 6.9, 6.3, 6.6 | 9.5, 6.4, 6.5 |
| `77a6746`, on EPYC | 10.6, 14.1, 9.4 | 6.9, 6.1, 6.4 | 9.6, 7.6, 6.2 |
| `6ac1e7c`, alternating with that | 86, 38, 34 | 36, 31, 29 | 42, 16, 19 |

The command prints how long the service stood still, of which 3 ms is etcd. Clients also wait for the backlog to be served.
[The journal](switching-over.md) says what changed.

## Heavy dirtying

![500 MiB/s of local churn](images/churn-local.svg)

| | | p50 | p99 | protected | MB/s on the link |
|---|---|---|---|---|---|
| `churn-shared` | H | 11, 12, 0.3 | 42, 79, 4.7 | throughout, **lost**, throughout | 61, 391, 62 |
| | `548a849`, beside H | 1.4, 20, 19 | 134, 44, 80 | **lost**, throughout, throughout | 391, 59, 58 |
| | G | 3.5, 0.3, 0.4 | 23, 6.6, 37 | throughout | 60 |
| | F | 0.5, 10, 1.7 | 6.9, 49, 39 | throughout | 60 |
| | B | 0.6, 0.4, 0.8 | 21.6, 6.6, 8.5 | throughout | 109, 63, 70 |
| | D | 0.1 | 1.1 | throughout | 61 |
| `churn-local` | H | 1.4, 4.1, 2.4 | 30, 18, 22 | throughout | 605 |
| | G | 4.6, 5.3, 6.6 | 28, 32, 54 | throughout | 604 |
| | `8230570`, beside G | 28, 11, 0.5 | 277, 74, 289 | throughout, throughout, **lost** | 608, 600, 544 |
| | F | 1.9, 7.1, 2.8 | 36, 37, 77 | throughout | 603 |
| | B | 1.5, 0.3, 5.3 | 19.7, 4.8, 22.0 | throughout | 602 |
| | D | 0.1 | 2.2 | throughout | 602 |
| `thin-link` | C | 0.1 | 0.35, 0.36, 0.45 | throughout | 55 |
| `thin-link-churn-shared` | H | 0.6, 25, 0.3 | 5.6, 93, 3.4 | throughout | 60 |
| | F | 0.5, 2.3, 0.4 | 16, 13, 7.6 | throughout | 59 |
| `thin-link-churn-local` | E, `0486a84` | 0.05, 0.08, 0.03 | 3.4, 12.8, 2.6 | never, and the status says why | 212, 172, 215 |

In these runs the pair became protected before the clients connected. On EPYC the guests have next to no time to spare, so
runs of one commit differ severalfold, and local churn lost its backup in three of all 24 runs from `6ac1e7c` to `8230570`, and in [two of six](a-backup-that-skips.md) just before H. On a thin link, a backup that is lost can't join again
until the churn or the clients let up.

## Against size and load

![p99 against size](images/curve-size.svg)
![p99 against load](images/curve-load.svg)

| MiB of cards (`curve-size`) | 64 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| D | 0.18 | 0.32 | 0.15 | 0.22 |

| requests/s (`curve-load`) | 20,000 | 60,000 | 100,000 | 140,000 | 180,000 | 220,000 |
|---|---|---|---|---|---|---|
| D | 0.24 | 0.18 | 0.29 | 0.58 | 2.5 | 15.5 |
| C | 0.6, 0.7, 0.6 | 1.2, 1.1, 0.7 | 2.6, 5.3, 11.4 | 173, 57, 125 | | |

| on 100,000 connections | 100,000 | 125,000 | 150,000 |
|---|---|---|---|
| `max-rate`, C | 1.1, 3.0, 1.9 | 13.4, 7.7, 8.8 | 138, 136, 2,106 |
| `headroom`, H | | | 40, 232, 207 |
| `headroom`, F | | | 35, 1,653, 93 |
| `headroom`, B | | | 46, 44, and 6,543 on a contended host |
| `headroom`, D | | | 1.3 |
| `headroom`, E on 16 cores, `a3d5f81` | | | 28, 37 |

![150,000 requests/s on the Xeon](images/headroom.svg)

So the highest rate that held p99 under 20 ms was 100,000 to 125,000 requests/s on EPYC, and 220,000 on the Xeon, where the run ended
there. At 150,000 (D) the primary uses 5.8 cores and the backup 4.3, each has 8.5 GiB, and the link carries 123 MB/s. The limit is the
guest's one core, which [mostly waits for memory](a-cheaper-request.md).

## Other servers

Debian's own, under [clients of their own](../docs/guests.md) (C). Each cell is thousands of requests a second in the three runs, and then their p99s.

| | bare | solo | protected | miscompares a second |
|---|---|---|---|---|
| `redis` | 60, 62, 69; 1.0, 0.9, 0.7 | 76, 74, 79; 0.6, 0.6, 0.5 | 67, 72, 75; 0.6, 0.6, 0.6 | 0 |
| `memcached` | 77, 90, 81; 1.5, 1.2, 1.3 | 122, 110, 123; 0.7, 0.6, 0.6 | 128, 127, 138; 0.8, 0.8, 0.7 | 0 |
| `nginx`, HTTPS | 36, 39, 35; 57, 59, 67 | 56, 58, 42; 121, 58, 119 | 42, 50, 48; 61, 34, 50 | 0 |
| `haproxy-gateway` | 40, 50, 50; 2.2, 11.8, 15.1 | 90, 100, 110; 1.7, 2.3, 7.7 | 110, 99, 80; 4.1, 16.3, 4.4 | 0 |

Don't read this as Abreast making a server faster. In a lab a bare server's one thread also does the clients' receiving whenever it
sends, and a guest has other threads for that. nginx's p99 is long in every mode, perhaps because a run of 3 s includes its
handshakes. The gateway's figure is the highest step of an open loop that kept p99 under 20 ms. These are at `--inject stack`. Servers
whose clients race for the same keys do [miscompare](../docs/guests.md) when their twins serve in different orders.
