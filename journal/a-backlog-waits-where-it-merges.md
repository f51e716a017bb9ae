# A backlog waits in the comparator, where answers merge, and the pace follows the network's queue

**Problem.** At 200,000 packets/s a machine, [the audit](auditing-the-chain.md) saw stalls of 2.5 to 3.6 s after a slow or frozen guest. At 110,000 the pair dropped its backup,
served 32,000 to 46,000 of 60,000 requests/s, and stalled for 9 to 13 s.

**Where the packets went.** We read each machine's queue and the clients' TCP counters ten times a second. The guess was that the queue overflowed and clients backed off. It never did:
the sending sockets' buffers kept it to 13,000 of its 60,000 packets. The backlog lay in the sending threads' rings, as finished frames, first in, first out. So every answer cost a frame and an ACK
however long it had waited, only the spare sixth of the network drained it, and clients' repeats took most of that. In a pair, heartbeats waited in the same full queue as the ACKs.

**The idea.** Answers that are still in the comparator merge by connection, and a merged answer draws one ACK. With the main load's skew, a wait of 0.1 s turns 60,000 answers a second into
about 36,000 segments. So waiting *lowers* the load, where waiting in a queue raises it.

## Steps

The main load with 1,048,576 cards, 2 ms apart. These are single runs on 14 cores of a machine whose load average was 17 to 73, so only the large differences mean anything. A squeeze lasts 8 s.
Each cell is the requests served a second, the longest stall, and whether the backup stayed.

| | the backup's guest frozen: stall | 110,000 packets/s | 90,000 |
|---|---|---|---|
| before (`28c9ce2`), when the load itself ran up to 1.2 s late | 1.76 s | 43,000; 9.3 s; dropped | |
| 1. The rings take only 256 frames. The pace is the load times 20 ms over the queueing. A sick backup goes after 300 ms. | 0.45 s | 57,000; 6.6 s; stayed | 42,000; 8.1 s; dropped |
| 2. A connection that has filled a segment doesn't wait for its turn. | | 56,000; 2.5 s; stayed | 49,000; 5.2 s; stayed |
| 3. Rejected: the pace falls with the square of the queueing. | | 57,000; 4.5 s; stayed | 44,000; 8.4 s; dropped |
| 4. Rejected: that, and input gathers for 1.5 ms. | | 57,000; 3.2 s; stayed | 47,000; 6.3 s; dropped |
| 5. After 2: the pace rises slowly during a backlog, needless duplicate ACKs are dropped, and the faults below are mended (`e6b6486`). | 0.36 s | 58,000; 1.8 s; stayed | 49,000; 5.3 s; stayed |

With step 5, 120,000 packets/s served the whole load with a longest stall of 0.16 s. A lone primary, which needs 172,000, did the same with 150,000, and served 53,000 with 110,000.
[performance.md](../docs/performance.md) has the figures from a quiet machine.

- **Step 2.** The busiest connection sends 1,600 requests a second, and its client's window covers a few milliseconds of that. With one turn in each second, it starved.
- **Step 3** was to keep the queue shorter. It made the pace swing between its bounds about once a second, and the queue's peaks grew from 60 ms to 200.
- **A hold time in place of a pace** was not built. It would have bounded the harm of a queue that isn't ours, but each fall of it would release a burst. The pace has a floor instead.
- **Heartbeats** are marked for priority already. The lab's queue ignores that, as many networks do, so the queue has to be kept short for everyone.

**Rule 8.** Output that waits for the pace has been agreed. It waits for the network, and dropping the backup would only make that longer. So it doesn't count as held, and at 90,000 packets/s it waited for up to 2.7 s.
Output that waits for the backup still has its deadline, and a queue of over 0.2 s still costs the backup.

## Faults that this brought out

- **A cut waited until under 512 KiB of the image was unacknowledged.** With a round trip of 75 ms, more than that is always in flight, so a checkpoint took five round trips or more. Bytes in flight no longer count.
- **A joiner looked saturated for about a second.** Its first report of busy time was all that its machine had ever done, and that was taken for a rise.
- **A busy backup was blamed for the queue,** since its lag includes the round trip.
- **The gateway's probe went through the paced ring,** so it would have measured our own backlog, and slowed the pace further.

## What is left

A wait of over 200 ms makes clients repeat themselves, at up to 25,000 packets a second, until their timers have learnt the delay. At 110,000 packets/s the pair is just on the wrong side of that.
A guest's resend after a fault was not merged, until [bug 80](bugs/80-a-simulated-network-drains-too-slowly.md) was fixed. The simulator doesn't pace, since its crowd is a fluid that no answer reaches.
