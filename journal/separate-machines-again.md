# Separate machines again

## The question

[The last run](keepers-on-separate-machines.md) missed the 2 s, worst beside a joiner whose host took half of its cores. [Two rules](a-slow-joiner-makes-way.md) were written for that, and tested only with scripted machines.
No lab here has shown that fault: its machines share one kernel and one disk, and a cold join takes seconds.

1. Do three machines with default settings now keep the 2 s through ten single faults at the main load, with no wrong answer, no reset and nothing released alone? Does a slow joiner make way, and is that quicker?
2. Is their p99 within twice that of `solo` on the same machines, and one sync?
3. Does the service still come back by itself from a real loss of unsynced writes, now that [a base needs proof](a-base-needs-proof.md)?

The set is the smallest that carries that load, and the same as last time: three machines of 8 cores, one member of etcd, and four of 3 cores for the clients. There is one set, taken as it comes.

## The answer

1. **Yes, on calm hosts.** Through eleven faults the longest wait was 1,335 ms. None of 22 million answers was wrong, and nothing was reset, lost or released alone. Twice a cold joiner made way for the loser.
2. **Yes:** 27 to 43 ms on the four client machines, against `solo`'s 24 to 105.
3. **Yes,** but the first answer took 19 s, and clients waited for up to 61.

The build was `f42afecc`, with one run of each kind, at the main load with filled cards. The machines' network is tunnelled on their own cores, and its round trip is 2 ms or more.

**This doesn't show that the starved joiner is mended.** The hosts took at most 0.7 of a core from a machine, where they had taken up to 4.5. The guest never outran a joiner, so the limit on holding it was not used. Most of the gain over the last run is likely the hosts'.

## Latency

For 90 s each, with no fault. Times are in ms, and a range is over the four client machines.

| | p50 | p99 | p99.9 | longest | cores that the host took from the primary |
|---|---|---|---|---|---|
| `solo` | 2.5 to 5.2 | 24 to 105 | 118 to 266 | 763 | 0.3 |
| a pair, and a spare that warmed meanwhile | 7.6 to 11.6 | 27 to 43 | 53 to 86 | 140 | 0.1 |

## Faults

Each came once the pair was protected. Cuts and freezes lasted 4 s. Times are in ms: the longest wait of a request that was due from 1 s before the fault until 4 s after, and from then until the next.
The eleventh was added during the run, since only one of the ten had met a cold spare. A first try at killing the guest found no process, and did nothing.

| fault | the spare | at once | later | until a backup |
|---|---|---|---|---|
| etcd is cut off | warm | 75 | 179 | |
| etcd loses power | warm | 55 | 69 | |
| the primary loses power | warm | 640 | 88 | 1 s |
| the backup is frozen | cold | 757 | 177 | **24 s** |
| the primary is frozen | warm | 649 | 63 | 1 s |
| the primary's guest is killed | warm | 401 | 100 | 1 s |
| the backup is cut off | warm | 316 | 52 | 1 s |
| the primary is cut off | warm | 915 | 116 | 1 s |
| the primary is not heard | warm | 799 | 53 | 1 s |
| the backup is killed | warm | 599 | 63 | 2 s |
| the primary is frozen | cold | 1,335 | 289 | **26 s** |

There was no change of epoch without a fault. Of the faults that struck a replica, only the cut of the backup kept the 400 ms. No fault struck beside a keeper.

In both cold rows the spare had the place for 12 to 14 s and made way, and the loser then needed 10 or 11. **Whether that was quicker is not known.** A cold join with no load took 19 and 22 s here, and one under load took 38 s last time. Both rows miss the 10 s.

A spare took 70 s to warm from nothing under load. No machine's store passed 17 GiB.

## The power cut

The three machines lost power and their unsynced writes, about 10 s into the load, and etcd 2.5 s after them. They were started 8 s after the cut.
Loading the disk took 14 s, and the other replica's join 5 more, until which no answer left. All 1,347,777 cards that had been touched were proved. The bar is 5 s, and nothing was changed to reach it.
