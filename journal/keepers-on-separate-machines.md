# Keepers on separate machines

## The question

[The last run on separate machines](storage-on-separate-machines.md) had stalls of 2 to 8 s, a p99 of eight times `solo`'s, and a lone primary that collapsed. No build with keepers has run there.
A lab can't answer for it: its machines share one kernel, one clock and one disk, their round trip is that of a loopback, and its power cut is our own imitation.

1. Do three machines with default settings keep the 2 s through ten single faults at the main load, with no wrong answer, no reset and nothing released alone?
2. Is their p99 within twice that of `solo` on the same machines, and one sync?
3. After all of them have really lost their unsynced writes under load, does the service come back by itself, with nothing lost?

The smallest set that answers them is three machines, one member of etcd, and clients that outlive them all. There is one set, taken as it comes.

## The answer

1. **No.** Nothing was wrong, reset, lost or released alone, in 56 million answers. But beside a spare, four of six faults were followed by a wait of over 2 s, and one by 10 s. Beside a keeper the four faults themselves kept the bound, and one client later waited 3 s.
2. **Yes:** 126 ms, against `solo`'s 160. Both are mostly the hosts' and the network's.
3. **Yes,** but the first answer took 18 s, and clients waited for up to 70.

The build was `3d421db1`. There was one run of each kind, on [these machines](separate-machines.md#the-machines). `solo` itself once kept a request waiting for 4,318 ms.

## Faults

They came at the main load, each once the pair was protected. Cuts and freezes lasted 4 s. Times are in ms: the longest wait of a request that was due from 1 s before the fault until 4 s after, and from then until the next.
*Taken* is the most cores that the host took from any of the three, on average until the next fault.

| fault | third seat | at once | later | until a backup | taken |
|---|---|---|---|---|---|
| etcd is cut off | a warm spare | 180 | 638 | | 0.5 |
| etcd loses power | a warm spare | 99 | 459 | | 1.4 |
| the primary loses power | a warm spare | **2,071** | | 2 s | 2.3 |
| the backup is frozen | a cold spare | **2,026** | | 39 s | 1.9 |
| the primary is frozen | a cold spare | 1,301 | **10,107** | not in 150 s | 4.5 |
| *a second fault:* that joiner, which was also the keeper, is killed | | 16,714 | | 53 s | 2.9 |
| the primary's guest is killed | a cold spare | **4,515** | | not in 170 s | 3.3 |
| the backup is cut off | a keeper | 820 | 927 | 10 s | 1.5 |
| the primary is cut off | a keeper | 1,476 | | 16 s | 2.0 |
| the primary is not heard | a keeper | 1,666 | **3,023** | 11 s | 1.7 |
| the backup is killed | a keeper | 801 | | 52 s | 1.5 |

The plan was ten faults beside a spare. But c could not finish a join, so the last four struck a new service in which c was a keeper. The wait of 3 s was one client machine's, 7 s after the pair was whole, and was not traced.

## What it found

None of these has a fix or a test.

1. **A starved joiner slows the clients, and keeps a sound machine out.** c's host took 3 to 5 of its 8 cores while it joined. The primary logged that its guest outran the link, which makes it brake that guest. The wait of 10 s grew from that moment, and the one of 4.5 s was then 2.5 s old. Only that timing shows the cause.
   Meanwhile the loser stood by, with nearly all of the state. A joiner is given up only if it stands still. It should also make way when it is slow and another machine could join, and no client should wait for it while a keeper has the commits.
2. **A cold spare wins the place ahead of a loser that is away for 4 s.** The loser needed 5 to 11 s where it had no rival, and the spare 38 s at best.
3. **Changing keepers after a long absence stalls for long.** After 150 s the tail had 2.8 GB. The primary waited 5 s before it turned to the loser, which then had to be sent all that had changed since the anchor.
4. **A joiner's disk filled.** Its store reached 20 GiB beside 2.8 of kept commits, where the manual advised 20 in all. It was catching up, and kept an older state too.
5. **A spare took 147 s to warm,** most of it with no load, where a join took 17 to 33. Its threads were not full, so the feed's window is the likely limit at a round trip of 2 ms.
6. **After the power cut no answer left until the other replica had joined.** The disk was loaded after 12 s, and the join took 6 more. A restart forgets the anchor, so a keeper is no quicker.

## The power cut

All three machines and etcd lost power, and their unsynced writes, 10 s into the load. They were started 5 s later. The pair was protected 18 s after that, and all 1,348,011 cards that had been touched were proved.
The backlog had drained by about 43 s. The last connections waited for 65 to 70 s, which fits their own timers. No capture was taken.
