# Storage and the pair rule on separate machines

## The question

A lab shares one kernel, one clock and one disk, and its power cut is our own imitation. So it can't answer these:

1. On rented machines, taken as they come, does a pair with a spare and default storage carry the main load for five minutes, and then ten single faults,
   with nothing released alone, no stall over 2 s, and a p99 of at most twice `solo`'s?
2. When every machine really loses its unsynced writes under load, does the service answer within 15 s, on the same connections and with nothing lost, and is it protected within 30?

The smallest set that answers them is three machines, one member of etcd, and clients that outlive them all.

## The answer

No to the first: every set had stalls over 2 s and released alone, and the median set's p99 was eight times `solo`'s. To the second: nothing was lost on any set, but only one kept both times, and that barely.
There were 145 million answers in the runs with faults, and 11 million around the power cuts. None was wrong, and every card that was touched was proved at the end.

The build was `b5e030a4`. Three sets ran side by side, on [these machines](separate-machines.md#the-machines), and none was turned down. Times are in ms.
Each machine's status was recorded four times a second, with its stolen time. Percentiles are of the four clients' histograms together.

## Latency

In this order on each set, 300 s each. The pair's store was in its default folder. It took about 200 checkpoints a second.

| set | mode | requests/s | p50 | p99 | p99.9 | longest | p99 by minute | cores stolen from a |
|---|---|---|---|---|---|---|---|---|
| I | `solo` | 60,000 | 10.2 | 80 | 135 | 444 | 97, 60, 82, 78, 77 | 1.6 |
| | pair | 60,000 | 25.6 | 90 | 209 | 636 | 70, 92, 146, 60, 87 | 1.4 |
| J | `solo` | 60,000 | 25.4 | 692 | 1,240 | 2,424 | 1,070, 650, 202, 172, 102 | 2.0 |
| | pair | 40,000 | 24.0 | 537 | 2,720 | 11,501 | 2,080, 144, 171, 110, 287 | 1.7 |
| | `solo` | 40,000 | 2.8 | 67 | 154 | 896 | 35, 20, 23, 97, 101 | 0.2 |
| K | `solo` | 60,000 | 5.9 | 2,160 | 3,890 | 5,250 | 50, 32, 32, 3,660, 768 | 0.8 |
| | pair | 40,000 | 22.3 | 398 | 1,100 | 1,990 | 424, 266, 960, 64, 56 | 2.0 |
| | `solo` | 40,000 | 4.5 | 25 | 45 | 149 | 25, 23, 25, 29, 22 | 0.6 |

The pair's p99 was 1.1, 8.1 and 16 times `solo`'s, so the median misses. The rate of 40,000 was a guess, and no search for the most that `solo` carries. `solo` ran at it 24 minutes after the pair, and its hosts then took far less, so the ratios are weak evidence.
J's tail was one client machine's: the other three never waited over 210. That machine's own sends were up to 147 late at p99. J's and K's spares were still warming when the load began.

## Faults

They followed in the same run. Cuts and freezes lasted 4 s. The figure is the longest wait of a request that was due from 1 s before the fault until 5 s after.
*Cold* means that the spare was still warming. The megabytes were released alone, in the next 8 s.

| fault | I | J | K |
|---|---|---|---|
| the primary loses power | 1,941 | 1,002 | **4,484** |
| c is cut off: I's primary, and the others' backup | 1,349, cold, 55 MB | **3,188** | 454, cold, 26 MB |
| etcd is cut off | **2,767**, cold | **5,001** | 156, cold |
| etcd loses power | **3,414**, cold | 687 | 233 |
| the primary is frozen | **2,442** | 913 | **5,901** |
| the backup is frozen | 1,839, cold, 57 MB | 1,134 | 918, cold, 37 MB |
| the primary's guest is killed | 1,307 | **7,559** | not run |
| the primary is cut off | **8,445**, cold, 42 MB | **2,327** | **over 120,000**, cold, 16 MB |
| the backup is killed | 1,210, cold, 54 MB | 1,180 | not run |
| the primary is not heard | **2,190**, cold, 48 MB | **2,560**, cold, 36 MB | not run |

On I the last two came in the other order. K had no protected pair when its three were due. Waits of seconds came between the faults too, so a figure is not all its fault's. They were not traced one by one.

**We guessed wrong about the spare.** We expected it to be warm again in half a minute, and waited about a minute at most. Under load it took from 18 s to two minutes.
So twelve faults struck a pair with a cold spare, for which [the pair rule](a-pair-outranks-a-lone-replica.md) promises nothing. The 15 others released nothing alone. The next run should wait for as long as it takes.

## A power cut

One on each set, about 13 s into the load, with `--fill`. The three machines and etcd lost power together, and were started 2.5 s later. The spares were still warming.
A file that was appended to without a sync, beside the store on each set's machine a, came back without its last minutes. The disk that can lose writes held only 8 GiB, which is too little for a compaction of 4 GiB. So the runs were short, and K had half the cards.

| | I | J | K |
|---|---|---|---|
| requests/s | 60,000 | 40,000 | 40,000 |
| wrong, unanswered, or reset | 0 | 0 | 0 |
| cards proved | 1,057,201 | 765,141 | 683,883 |
| the first answer, in s from the start | 15.0 | **17.5** | 10.0 |
| protected, in s | 22 | **60** | **45** |
| each client machine's longest wait, in s | 36, 36, 36, 64 | 39, 40, 64, 66 | 25 at most |

Loading the disk took 13, 16 and 8 s. On I and J most of the backlog left only 27 to 36 s after the start. That fits clients' retransmission timers, which had doubled all through the outage, but we took no capture.
K's join was slow while its joiner's host took three cores.

## What it found

None of these had a fix or a test when it was found, and no later build has run on separate machines.

1. **A lone primary on a starved machine collapses.** K's primary was cut off, and c took over while its host was taking 4 to 5 of its 8 cores. It served 29,000 of the 40,000 requests a second, then 10,000 after 80 s, and 1,000 after 160.
   The resync took 172 s. Only then could the sound machine take over, which it did within 0.1 s. By then clients had given up 4,594,630 requests after 120 s, and 27,433 connections with them.
   We did not find how much of the fall was the host's, and how much the cost of the backlog. A resync that gives way to clients is the wrong choice here, since only its end could help them.
2. **Trying another pair can end alone.** With no fault, K's host took four of the primary's cores for 2.5 s. The backup took over, to try the spare. That was crowded too, gave up its turn after 0.3 s, and stood still for 0.7.
   The old primary had begun to join from nothing when, at 0.7 s, the new one went alone. It released 33 MB in 6 s. J went alone once with the same reasons in its log, and released 86 MB.
3. **A slow primary is put out while the spare is cold.** Twice on I and once on K, a verdict of "much slower than the backup's" left one machine alone for up to half a minute. It may have been right each time.
4. **After a power cut, an empty spare can win the join.** On J, c's disk counted, and c had read it. But b, with an empty disk, was let in first, and needed 43 s for a whole copy. On I the machine that had read its disk won, and needed 7 s.

## The README's steps

The package was also installed in fresh Debian 12 roots, each in a network namespace, and the README was followed. No systemd ran: `abreast run` had the unit's user and capabilities, and a loop restarted it.
The steps had the client on c, the spare's machine. When c became the backup and then the primary, the load got no more answers, since a machine can't reach the service that it serves. So the client and etcd now have a fourth machine, and that same order of events passes.
