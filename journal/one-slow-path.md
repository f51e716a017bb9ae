# One slow path is waited out

**Problem.** On separate machines, healthy backups were dropped, healthy primaries were replaced, and clients stalled for up to 2.1 s with no fault at all.
We had put that down to the primary's network being full. So the controller's readings were logged every 25 ms, beside each machine's packet counts, through 290 s of the main load at `28c9ce2`.

No machine was full. **One path at a time carried a third of what it needed, for 0.3 to 2.7 s,** while all the others were well. That network tunnels each pair of machines over TCP connections of its own,
and their rates dip. Any network with several routes or routers can do the like. The controller took each dip for something worse.

| the path that dipped | what was seen | what the pair did | which cost |
|---|---|---|---|
| the link's stream and image, but not its heartbeats | The backup fell 295 ms behind, caught up, fell 118 behind, and caught up again. | It dropped the backup, 15 ms after the lag had fallen to 7 ms. | A stall of 1.8 s, and the second copy. |
| from the primary to its gateway, which was one of four routers | No answer to ARP for 250 ms, while the other three routers' clients were served. | The backup took over. | A stall of 0.8 s, for all clients. |
| from one client machine to the primary | It delivered 11,000 of 28,000 packets a second. | The guests repeated answers that had arrived, and each repeat drew one more ACK onto that path. | A longer queue. |

## The link and the backup's host: strain is weighed by the delay

Strain built for as long as the delay was over 80 ms, so 600 ms at 90 counted as much as 600 ms of a delay that was running away.

| option | verdict |
|---|---|
| Drop only at the deadline on held output | A link that is too slow for good never reaches it, since input is pushed back and waits instead. |
| A longer patience | The backlog of a link that is truly too slow grows all that time, and a lone primary must then drain it. |
| **Each moment counts by its delay's share of the hold limit** | Chosen. The delay includes the input's wait. A steady 150 ms is borne for 2 s, and a link that carries a third for under 1 s. |

At first a guest's slowness still counted in full, since I took it that only a path's passes by itself. Then a backup's host took its processor for a second. No client had waited over 0.4 s,
the backup was dropped, and that stalled them for 1.35 s. So the weight now applies to both. Only a guest that takes twice as long as its twin, and is `guest_timeout` behind, goes at once.
The price is that a backup which is 100 ms behind for good is borne for 3 s, where it was 0.6.

## The gateway: a primary that hears clients waits for 1 s

A takeover at 250 ms serves the cut-off clients' repeat at 0.6 s, and one at 1 s their repeat at 1.4 s. Both keep P3. A primary that hears nobody still steps down after 250 ms.
A switchover would have cost less than a takeover, but it begins with a checkpoint, which rule 13 forbids a sick primary.

## The gateway's path again: a queue must show on two paths

When [the pace came to follow the gateway's queue](a-backlog-waits-where-it-merges.md), a dip of that one path slowed everyone's answers to an eighth. On a set of machines whose paths dipped every few seconds,
all clients then waited over a second for up to 8 s at a time, and stalls reached 5 s with no fault. We had noted that this could happen, and had guessed that it would be rare.

| option | verdict |
|---|---|
| Pace only when the link queues too | A lone primary has no link, and a link of its own shows nothing of the clients' network. |
| A pace for each router | The right end, but every router would need timing, and the comparator a queue for each. |
| **Time one more neighbour, if over a quarter of the packets come other ways, and take the lesser queue** | Chosen: [`SecondPath`](../src/protocol/health/second_path.h). With one router nothing changes. |

On separate machines at the main load, the gateway's machine, one of four routers, was cut to 15 Mbit/s of the 40 that it needed, for 1 s, three times. These are the longest waits, in ms.

| | the gateway's own clients | the others |
|---|---|---|
| before | 2,551, 6,828, 4,607 | 1,632, 1,774, 1,743 |
| now | 1,914, 2,684, 1,813 | 42, 42, 78 |
| before, on the set whose paths also dipped by themselves | 2,397, 4,274, 4,858 | 1,171, 3,721, 1,462 |
| now, on that set | 3,390, 1,969, 2,766 | 1,349, 300, 1,180 |

**Left:** a dip of the link alone still slows the pace, since it looks like a backup whose network is full. It turned a lag of 136 ms into a wait of 370. The backup can't time its gateway as the primary does,
because it may not speak from the service's address.

## The clients' path: a repeat needs a sign of loss

A timer that runs out now repeats at once only if the budget of repeats has room, or if [something sent later to that address](../src/guest/tcp/delivery_clock.h) has been acknowledged. Otherwise it waits up to 600 ms more.
`./run bench slow-path` has such dips. These are single runs on a busy machine.

| the dip | | p99 | longest stall |
|---|---|---|---|
| 2.7 s, and then the path has room for three times the load | before | 1,200 | 2,381 |
| | now | 1,242 | 2,120 |
| 1.5 s, and then a sixth more than the load | before | 797 | 1,720 |
| | now | 700 | 1,590 |

**I expected a third off the stall, and got a tenth.** Each long dip has 12,000 fewer repeats, but the packet that waits longest joins the queue in its first second, when few timers have run out yet.
Most of that queue is the clients' own requests and repeats, which nothing on our side can hold back.
