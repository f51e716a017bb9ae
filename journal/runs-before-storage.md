# Runs before storage

> **Superseded.** These runs are of builds before 0.1.0. [Performance](../docs/performance.md) has the current ones.

With the replicas 2 ms apart, the main load's p99 is 2.3 to 2.8 ms, and the link carries about 400 bytes a request. Losing a machine stalled
clients for at most 0.48 s in these runs, and usually for 31 to 50 ms with the fast profile. **A network that carries less than the load needs can cost the backup, and stalls of 5 s.**
A failover takes [up to 0.6 s longer](../docs/internals/failover.md#which-replica-is-sick) if the survivor has reason to doubt its own health, which these runs predate.

The main load is 40,000 connections, 60,000 requests/s in an open loop, 16,777,216 cards (4 GiB), 0.1% of answers truly
different, `--inject stack`, and TLS on the link. Every answer is checked. No run below had a wrong or missing answer, or a reset.

These runs had no storage: repeat them with `--storage none`. Unless its section says otherwise, each [benchmark](../docs/testing/benchmarks.md) ran three times for 60 s or more, on an otherwise idle virtual machine with 32 EPYC cores that held the whole lab.
Every run is shown, in order. Times are in ms unless marked. [Separate machines](separate-machines.md) have a page of their own.
The commits that are named after `4a87159` [are lost](README.md). All of them came before `22a420c`, and so before [the bugs' fixes](bugs/README.md).
Of these benchmarks, `main` and `failover` have been [run again since](what-the-fixes-cost.md): the median rose from 0.09 to 0.12 ms and p99 from 0.29 to 0.42, and the stalls were about the same.

## Replicas 2 ms apart

`f83a769`: `./run bench far tight`. In `tight`, each machine's network carries only 200,000 packets/s.

| | `far` | its bar | `tight` | its bar |
|---|---|---|---|---|
| p50 | 1.53, 1.53, 1.59 | | 1.90, 2.13, 1.82 | |
| p99 | 2.36, 2.31, 2.75 | 3.5: met | 3.88, 4.42, 3.56 | 10: met |
| p99.9 | 5.11, 4.85, 6.26 | 8: met | 6.59, 6.78, 5.73 | |
| longest stall | 11, 9, 26 | | 18, 19, 16 | |
| changes of epoch | 0, 0, 0 | none: met | 0, 0, 0 | protected throughout: met |
| bytes a request on the link, both ways, with headers | 421, 396, 411 | 450: met | 407, 406, 408 | |
| packets/s: primary, backup | 129,000, 82,000 | | 129,000, 74,000 | |
| cores: primary, backup | 2.4, 3.9 | | 2.4, 3.6 | |

Each machine uses 8.4 GiB, and the guest pauses for 0.3 to 0.5 ms in each checkpoint.

**These need a calm host.** At two commits shortly before, `far` **missed** in two runs of six, with p99s of 10 and 289, and the second changed the epoch. `tight` **missed** in one of three, with 24.
[Those runs](runs-on-a-host-that-was-not-always-calm.md) coincided with stolen time, or with a load generator that was itself late.

## Faults and a full network

`fd66273`. **Only `tight-failover` had the machine to itself.** The others had 16 cores of a busy one, and the load itself sent up to 7 ms late at p99.

| | | measured | bar |
|---|---|---|---|
| `tight-failover` | stall when the primary is killed | 452, 477, 470 | 1,000: met |
| | when the backup is | 127, 128, 123 | 1,000: met |
| | protected again after, the worse of the two, s | 3.6, 3.6, 3.5 | 35: met |
| | epochs for the two faults | 2, 2, 2 | 2: met |
| | p99 before the first fault | 3.6, 4.1, 3.8 | 10: met |
| `slow-primary-1`: its guest gets 1% of a core, at 20,000 requests/s | longest stall | 725, 631, 642 | 2,000: met |
| | the backup took over after | 414, 399, 421 | the primary goes: met |
| `slow-primary-10`: 10%, at 40,000 | longest stall | 666, 837, 661 | 2,000: met |
| | the backup took over after | 566, 532, 589 | the primary goes: met |
| `slow-pair`: both guests get 20% for 15 s | changes of primary | 0, 0, 0 | at most 1: met |
| | longest stall, s; changes of epoch | 26, 31, 14; 1, 1, 1 | |
| `congested`: 110,000 packets/s for 10 s, where the primary needs 127,000 | share of that time in which the status said so | 98%, 98%, 98% | it says so: met |
| | requests/s served meanwhile | 53,881, 53,375, 54,518 | |
| | longest stall, s | 4.9, 5.2, 5.3 | |
| | p99 normal again after, s | 3.2, 1.0, 2.3 | |
| | changes of epoch | 1, 0, 1 | |

## Hearing on both machines

`fd66273`: `./run bench far tight --both-hear`.

| | `far` | `tight` | bars |
|---|---|---|---|
| p50 | 1.55, 1.55, 1.53 | 2.44, 2.54, 2.44 | |
| p99 | 2.46, 2.42, 2.47 | 5.47, 6.26, 5.57 | 3.5 and 10: met |
| p99.9 | 4.98, 4.98, 5.08 | 7.6, 12.4, 8.1 | 8 in `far`: met |
| changes of epoch | 0, 0, 0 | 0, 0, 0 | none: met |
| bytes a request on the link | 401, 398, 396 | 418, 417, 412 | 450: met |
| packets/s: primary, backup | 129,000, 188,000 | 129,000, 180,000 | |
| cores: primary, backup | 2.4, 4.0 | 2.4, 3.5 | |

So hearing costs the backup 106,000 packets/s, and no bytes or cores to speak of. It costs latency only in `tight`, where the backup's network is then 90% full.

## The fast profile

`fd66273`: `./run bench unnoticed unnoticed-far`.

| stall, ms | no delay | 2 ms apart | bar |
|---|---|---|---|
| the primary is killed | 38, 41, 33 | 38, 43, 47 | 50: met |
| paused | 35, 32, 31 | 42, 36, 41 | 50: met |
| cut off | 35, 38, 35 | **135**, 40, 36 | 50: **missed** once |
| the backup is killed | 31, 31, 32 | 39, **51**, 41 | 50: **missed** once |
| the longest dial | 30, 29, 26 | 47, 34, 34 | no repeated SYN: met |
| protected again after, at worst, s | 3.1, 2.9, 2.9 | 3.4, 3.6, 3.4 | 12: met |

The 135 is unexplained, and [more faults](runs-on-a-host-that-was-not-always-calm.md#the-fast-profile-2-ms-apart) didn't repeat it on a calm host.
A primary's guest that died alone stalled clients for 22, 23 and 20 ms, and one that hung for 76, 80 and 78 (`f83a769`, `unnoticed-guest --seconds 6`).
With hearing and the default profile, the four stalls were 130 to 201, in three runs with faults 6 s apart (`6565ef1`).

**False alarms.** `9c6eee4`: three runs of `./run bench endurance-fast --seconds 600` had none in their thirty minutes. The longest silences were 27.1, 6.8 and 13.5 ms, and the longest stalls 13, 24 and **305**.
The host stole 17 s in the last run, and 2 in the others. A silence of 27 is more than the profile bears on a quiet link, so the margin is thin.

## A warm spare

`0d8086b`: `./run bench warm-spare`, with 4 GiB that don't compress and 2000 Mbit/s. The host stole 57 and 45 s of processor time in the last two runs.

| | measured | bar |
|---|---|---|
| warm after the load's start, s | 18.7, 18.1, 22.9 | 60: met |
| protected again after the primary is killed, s | 0.38, 0.71, 0.38 | 1.5: met |
| the next primary is killed 2 s after the first | nothing lost or reset; longest stall 333, 421, 398 | met |
| a cold resync of that image, s | 19.9, 21.2, 20.1 | |
| p99 while it warms; once it is warm | 0.74, 1.8, 9.0; 0.45, 24, 3.4 | |

In `tight-spare` (`fd66273`), p99 was 6.62, 5.70 and 4.11, against a bar of 10, with no change of epoch. The feed costs 198 bytes a request, 8,000 packets/s on the backup, and 0.16 of a core on the spare.
**`far-spare` missed** its 3.5 in all three runs (`6565ef1`): p99 was 4.0, 11 and 583, and the last changed the epoch. The host stole 3, 13 and 187 s.

## No delay, against the design in which the primary released

`5fa2a89`, alternating with `4a87159`: `./run bench main storm-10 failover`. `ABREAST_BUILD` names the older build.
In the first runs of `main` the host stole 3.9 s from the older build and 8.9 s from the newer, and under 0.2 s in the others.

| | | `4a87159` | `5fa2a89` | bar: no worse |
|---|---|---|---|---|
| `main` | p50 | 0.14, 0.13, 0.12 | 0.16, 0.08, 0.10 | met, **but for the first run** |
| | p99 | 0.85, 0.37, 0.34 | **1.81**, 0.29, 0.32 | the same |
| | p99.9 | 4.7, 1.3, 1.1 | **12.1**, 0.9, 1.2 | the same, within the noise |
| | bytes a request on the link | 927, 942, 929 | 608, 650, 642 | met |
| | packets/s on the busier machine | 265,000 | 195,000 | met |
| `storm-10`: 10% of answers differ | p99 in the storm, at the full rate | 5.08, 4.88, 4.88 | 4.98, 4.98, 4.88 | met |
| | normal after, s | 0.01, 0.10, 0.08 | 0.03, 0.04, 0.06 | met |
| `failover`: each role killed, paused and cut | longest stall when the primary goes | 364, 365, 360 | 343, 332, 324 | met |
| | when the backup goes | 145, 143, 132 | 123, 120, 119 | met |
| | protected again after, the worst of six, s | 3.1, 2.9, 2.6 | 4.0, 2.8, 2.7 | |

`periodic` still works. On half of a busy machine (`fd66273`) its p99 was 3.4, 3.1 and **170**. In the third run the load itself sent 60 ms late at p99.

**The page hash's cost.** Pages are [hashed with GMAC](gmac-for-page-hashes.md), where `4a87159` used XXH3, which a client could make collide.
Timed by itself, a page takes 493 ns in place of 115. A resync of 4 GiB hashes a million pages on the primary and up to two million on the backup,
so that is 0.4 s more of a core on one, and up to 0.8 s on the other.

## Several cores, headroom and churn

`5d9f43b`, or a build just before it. **The machine was shared:** a virtual one with 32 EPYC cores, on which other jobs ran between these runs, and sometimes beside them.
Only the first table's `lockstep` runs lasted 60 s and were made three times. No answer was wrong.

**45 µs of work for each request, on six cores:** `./run bench cores cores-failover`.

| | p50 | p99 | p99.9 | miscompares a second | checkpoints a second | bar |
|---|---|---|---|---|---|---|
| `lockstep`, protected throughout | 0.58, 0.45, 0.43 | **1,418**, 2.5, 2.4 | 3,305, 5.2, 5.1 | 2,661, 686, 657 | 149, 159, 155 | p99 10: **missed once** |
| `periodic`, 8 s | 1.9 | 4.8 | 11 | | 463 | |

In the first run the pair served about half of the load for 4 s, and a client waited 3.7 s. It caught up in 3 s more. The cause was not found: nothing was logged, and other jobs on
the machine were not recorded. Killing the primary stalled clients for 464, 401 and 336 ms, in runs of 6 s, against a bar of 500. In the seconds before, p99 was 2.9, 18 and 1.7. `solo` and `kernel` were not measured.

**The highest rate, without work:** `./run bench curve-cores`, once, in steps of 1.5 s from 100,000. One hiccup ends such a climb, so [the plot](images/curve-cores.svg) is rough.

| cores and threads | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| requests/s with p99 within 10 ms | 175,000 | under 100,000 | 100,000 | 100,000 |
| p99 at the next step | 33 | 14 | 13 | 51 |

So the bar of 250,000 on four cores is **missed**, and no failover was tried at that rate. **More cores don't help a server that does so little between its calls.** [The bottlenecks](short-stretches-stay-on-core-0.md) are core 0, which serves
every call and all of TCP, and then the primary's main loop. `solo` on one core held 300,000.

**Headroom,** 150,000 requests/s on 100,000 connections with one core, is **missed**. In a load that rose every 2 s, p99 was 2.3, 1.9, 2.7, 12 and 28 at 120,000 to 160,000. But three runs that began at 150,000, on a busier machine,
had p99s of 1 to 7 s, and two of them were mostly unprotected. In those two, clients gave up on requests after 4 s. [Sending is no longer the limit](more-senders-when-two-fall-behind.md): `solo` had 0.34 ms there. The guest's core is, and over a third of it goes to tracking writes.

**Churn** of 500 MiB/s is **missed** too: `./run bench churn-shared-resync churn-local-resync --seconds 12`, once, when a first resync took the machine 20 s and not its usual 4.

| | p99 before the backup is killed | p99 in the resync | bar | protected again after, s | longest stall |
|---|---|---|---|---|---|
| shared | 63 | 41 | 25 | 7.7 | 509 |
| local | 91 | 46 | 25 | 8.4 | 3,341, and the backup was lost once more |

## memcached and a JVM on four cores

**These fall short of this page's method:** each lab had 16 cores of a machine that was doing other work, and each rate has two runs, of 60 s at `38e920f` and of 30 s at `5d9f43b`.
`./run bench memcached jvm --cores 4`: 50 connections do gets and cas in a closed loop. memcached has four workers. [The Java server](../examples/java) has a pool of threads, G1 and 2 million live strings.

| requests/s (p99), in the two runs | bare, on four processors | solo | protected | miscompares a second |
|---|---|---|---|---|
| memcached | 75,400 (2.2), 79,100 (1.4) | 86,800 (4.7), 124,600 (0.8) | 30,300 (9.8), 59,500 (4.1) | 184, 339 |
| the JVM | 47,000 (2.4), 59,100 (1.8) | 117,100 (0.8), 124,500 (0.8) | 36,000 (5.8), 41,500 (5.2) | 151, 183 |

Solo is no fair match for bare: its guest has a fifth processor for TCP, and `abreast` moves its packets on others. Both servers take CAS numbers from one counter, for which threads race, so a protected pair
checkpoints all the time. Neither explanation was checked with a profile.

`0bc3831`: `./run bench memcached-faults jvm-faults` once, and `jvm-collections --seconds 10` three times.

| | bare | solo | protected |
|---|---|---|---|
| a full collection, the median of ten | 70, 70, 84 | 95, 84, 73 | 95, 103, 79 |
| the clients' longest stall | 103, 119, 117 | 101, 94, 85 | 361, 234, 290 |

No collection cost the backup. On an overloaded machine the longest stalls were 177, 346 and 796. A larger heap was not tried.
Both servers passed a switchover and all 27 single faults at `--inject all`. The longest stalls were 521 for memcached and 420 for the JVM, and 620 and 432 in an earlier run.

## Not measured with this design

`solo` in a lab, switchovers, the other storms, `tight-failover` with hearing or a spare, Redis and nginx have no such runs yet, and `4a87159` has none here at 2 ms.
[The journal](runs-while-the-primary-released.md) has the earlier design's runs, with plots. There, 150,000 requests/s, and a p99 of 25 ms with 500 MiB/s of churn,
were **met only on a fast and quiet machine**.
