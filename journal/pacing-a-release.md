# Why losing the backup stalls clients longer on separate machines

> **Superseded.** The pace now [follows the load](one-controller.md) without a setting, and [the backup now releases](release-from-the-backup.md).

**Problem.** At the main load on [separate machines](runs-on-machines-that-were-tried-first.md), losing the backup stalled clients for 360 to
580 ms, where a lab shows 130. Once it was 2.3 s. The guess was that the network drops part of the burst in which the primary
releases what it has held. That is right, but it is one cause of two. The other has [an entry of its own](a-copy-that-gives-way.md).

**How we looked.** Machines of the same kind, `ada1e28`, the main load, one member of etcd. Every machine's counters were read
about every 20 ms, and the headers of one connection in 64 captured at both ends. A replica was frozen, and killed 3 s later.

## First cause: the release

The primary lets go of about 7,000 answers at once. That network's tunnel has a queue of 2,000 packets, and dropped 414 to 1,421
of them each time. Nothing else dropped any: not our port, the VXLAN, UDP sockets, the kernel's backlog or the clients'
machines. The sender can't tell, since the drop comes after its call has succeeded.

Of 614 captured answers from three releases, 42 arrived over 150 ms late. Each of the 42 had been lost and sent again by the guest,
typically 210 ms later. 130 and 210 make the stall.

| six losses of the backup each, or three | longest wait of requests from the first 0.4 s, ms | dropped | clients' repeats |
|---|---|---|---|
| as it is | 422, 319, 385, 330, 347, 355 | 414 to 1,421 | 201 to 604 |
| **paced at 100,000 frames/s** | 153, 156, 152, 153, 158, 151 | 0 | 0 to 4 |
| `tc qdisc add dev overlay0 root tbf rate 140mbit burst 80k limit 8m` | 181, 173, 178 | 0 | 0 to 3 |

Losing the primary is unchanged: 360 to 440 ms as it is and 363 to 445 paced, in three freezes and three kills each. Nothing is
dropped in those first moments. The wait is for clients to repeat what the old primary took with it.

Without faults, over about 40 s of each of two runs, the median second's p99 was 9.0 and 7.4 ms as it is, and 7.7 and 8.6 paced.
The p99 of all those seconds was 32 and 15, against 33 and 20. So no harm shows, but a small one would be lost in the noise.

## Second cause: the copy to the spare

For the next 5 s or so, the copy shares that queue with the answers, and overflows it now and then. There were drops during 24 of 30
copies, and none in the protected seconds that followed any of them. **Pacing the answers does not help here.**

| longest wait during each copy, ms | after losing the backup | after losing the primary |
|---|---|---|
| as it is | 138, 303, 694, 41, 312, 332 | 297, 338, 57, 301, 279, 69 |
| paced | 41, 287, 255, 744, 420, 695 | 730, 237, 344, 290, 26, 296 |

So pacing alone does not shorten the worst stall of a whole fault, and these few runs can't rule out that it lengthens it. So the copy
[now gives way](a-copy-that-gives-way.md).

## The 2.3 s

That run had no such counters, so its cause is not proved. But **a stall of 2.46 s came here with no fault at that moment,** during a copy,
on a primary whose host took about a tenth of its time. The tunnel dropped 8,900 packets in 5 s, in repeated bursts. Each of the 48
captured answers that were late had been lost. The worst was sent at 0, 0.66 and 1.66 s, and only the third arrived.

So a network that drops for seconds can hit one connection twice, and TCP's backoff does the rest. That fits the 2.3 s, which began
before its fault, just after all answers had stopped for 0.4 s: a release three times the size of those above, with the cut's own release
soon after. Why the answers stopped is still unknown, though [later runs](when-the-network-is-full.md#silences) caught that network doing the like.

## The fix for the first cause

A setting, `service.max_frames_per_s`, by default no limit. It is also a ceiling on throughput, and only the operator knows the network's. The threads that hand
frames to the kernel keep that pace, after a burst of 5 ms, and read the fence again after each sleep. `PacedPort` in [packet_port_test.cc](../src/io/packet/packet_port_test.cc)
releases 3,000 frames into a short queue, and fails without it.

`tbf` alone needs no code, but its queue lies beyond the fence, so a primary that has lost its vote could go on sending from it.
That was not tested, so it is not recommended.

**What went wrong.** The first three runs did not end with `ok`, through our script. In one the clients dialled before the service was up.
In two it ended the replicas during the closing checks: these gave the first three figures "as it is", and those of `tbf`. The other three
runs passed every check. No run had a wrong answer or a reset.

## The rules in 0.3.0

After a stall thousands of answers are ready at once, and a network that carries the load with ease would drop most of such a burst. So frames are paced, with no setting:
they leave at most half as fast again as the server made them over the last second, or 100,000 a second if that is more. The fast profile allows five times as fast. Once packets queue for 20 ms, on the link or on the way to the gateway,
frames leave more slowly than the server makes them. The answers that wait are merged by connection, so the load needs fewer packets. A machine whose `spin_us` is 0, as it is under 8 cores,
paces a light load only if `service.max_frames_per_s` is set.
