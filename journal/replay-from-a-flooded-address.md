# The backup hears a flooded MAC address, and replays by place in the stream

**The problem.** A failover stalled clients for 213 ms, of which 120 went to noticing it. The rest was the client's own timer, for a request that only the dead machine had heard.
A dial waited 1 s. No packet makes Linux repeat early, so a shorter timeout alone gains nothing: the backup has to have heard the request itself.

## Getting the frames there

| option | |
|---|---|
| A multicast MAC address | Routers must refuse one in ARP. |
| Copies made by `tc` on the router | Only where the router is ours, so flat networks would need a second way. |
| One unicast address that is never a source, always announced | A switch that won't flood it takes the whole service down. A lone primary's load would be flooded at a joiner too, just when its resync needs the room. |
| **The same, announced only while both machines show that they hear it** | Chosen. Without a backup, or without flooding, the pair is just what it was before. |

The test is an ARP probe whose sender is the shared address, so the gateway's answer takes the clients' own path. Only the primary sends it. The backup must not count that answer for
its gateway probe, since it shows nothing of whether the backup can send.

**Two wrong guesses.** The first check took any frame at that address as proof of hearing. A switch that limits flooding to 200 frames a second then strangled the service, and the status said that all was well.
Now the primary counts its probes' answers, and stops the flood once over a tenth are lost. And the flood at first went on in a full network. It now pauses there, as a resync does, for longer each time that it refills the queue.

**Bare ACKs.** They are 54,000 of the clients' 114,000 packets a second, and of no use to the backup. A flat network can't tell them apart. On an overlay the router is ours, so one nftables rule gives them
a second address, which the primary's announcements come from. The router learns that one as usual, and needs no word of who is the primary. The backup's packets fell from 189,000 a second to 140,000.

## Knowing what to replay

| option | |
|---|---|
| All of the last second | 60,000 duplicates, each of which draws an ACK, just when the guest has a backlog. |
| All that came after the last streamed frame, as in the prototype | Needs both machines to hear in one order, which a card with several queues doesn't. It is the planted bug `replay_trusts_order`. |
| A hash of each frame | Two cards merge segments differently, so nothing would match. |
| The highest sequence number of each connection | Loses a segment that only the backup heard: `replay_skips_gaps`. |
| **The latest stretch without a gap, of each connection** | Chosen. When it errs, it replays a duplicate. |

A replay needs no rules of its own to be safe. It is a real client's segment, at most 2 s late, which any network may deliver, and the simulator already sends late SYNs and duplicates.
An old SYN makes a half-open connection under a new name and so a new initial number, which no old ACK fits. A RST needs the exact sequence number. A segment's time of arrival goes with it, so a stale timestamp is not echoed.

Bare ACKs are not kept. They are half of the frames, and the new primary draws them again by sending all that is unacknowledged.

**What went wrong with the log.** The log was first compacted only when it had doubled. On a quiet connection a client's repeat of older bytes then moved the stretch before the entries had been struck out, and
the simulator saw up to 53 segments replayed for 1 missed. It is now compacted whenever half of it may have been streamed. A tuple that was dialled again did the same, in one run of 4,000, so each 64 KiB of sequence numbers has its own stretch. Repeats were first left out by the same stretches, and the model found the order 0, 2, 0, in which that fails.

## The link still carries the requests

If the backup has its own copy, the primary could send only a reference and a digest. That was **not built**, on these figures. A request's payload is 105 bytes, measured on the clients' cable, of the link's 420.
So the most to gain is a quarter of the link's bytes, which is 4,200 full packets a second: 3% of the primary's, and it is packets that run out. In return every answer would wait for the later of two paths from the router,
and each frame that the backup missed would hold all connections for a round trip. And it would save nothing when the network is full, since the flood then stops.

## The default

With the default timeouts, hearing shortens a rare stall from about 210 ms to about 125, and costs packets all the time: at 200,000 packets a second a machine, p99 was 5.5 to 6.3 ms against about 3.8. (The choice was made on runs at `8acbb74`, which gave 12 to 33.)
p99 matters more, so it is off. With the fast profile it is the difference between 200 ms and under 50, so `abreast init` turns it on there, but only on an overlay. On a flat network it shows card data to every port,
which must be the operator's own choice. [The figures](runs-before-storage.md#hearing-on-both-machines) are later ones.

## Runs on a busy machine

All were made with `--both-hear`, with about twice as many runnable threads as cores. The first three rows are single runs at a tenth of the main load, with 20 dials a second.

| | longest stall, ms |
|---|---|
| default timing: the primary killed, paused and cut off; the backup killed | 120, 125, 122; 266 |
| fast timing: the primary's guest dies; hangs | 48; 101 |
| default timing: the same | 40; 336 |
| `soak --routed --spares 1` at `776f868`: 40 random faults, and 34,000 dials from the same port again | 363, and no dial over 349. No reset and no wrong answer |
| the same faults, in an earlier run | **2,711.** It failed. The stall began while a member of etcd was paused, and as the machine's clock stepped by 24 s, which also failed the check of field 7. That the machine was to blame is not proved |
| `soak` on a flat network, twice | Each failed the check of field 7 at a step of the machine's clock. The second had no stall over 337 and no reset |
| the first run of `unnoticed` at the main load, before a takeover was made cheap | **2,964.** It failed. The load itself sent 32 ms late at p99, and false alarms dropped the backup three times |

**Unexplained:** `far` had a p99 of 11 to 16 ms with hearing on a quiet machine, where an earlier commit had 2.4 without. The log takes about 5% of the backup's main thread, which polls for much of the rest.
So one `far` lab at `2884146`, on the busy machine, had its flood turned on and off every 5 s, nine times each. p50 was 2.20 ms with it and 2.15 without. The median of the spells' p99 was 6.6 and 6.1, with ranges of 5.4 to 54 and 4.5 to 15.
Hearing is thus unlikely to be most of that difference. What is has not been found, and the comparison in `tight` may overstate hearing's cost likewise. [Later runs](runs-on-a-host-that-was-not-always-calm.md) had 2.4 with hearing, and such tails without it when the host stole time.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### A replay

With `service.both_hear`, the network floods clients' frames to both machines. [The journal](replay-from-a-flooded-address.md) says why it is done so.

1. `Primary::announce` gives clients the [`SharedMac`](../src/protocol/health/shared_mac.h) while `Primary::hearing` finds that both machines hear it, and otherwise its own address.
   An overlay's router gives bare ACKs another address, which only the primary's announcements come from, so the backup is spared those.
2. The backup puts each segment that it hears in its [`ReplayLog`](../src/protocol/datapath/replay_log.h), but for bare ACKs. Each segment that the primary streams is struck out, by its place in its client's stream.
   So the log holds what is on its way over the link, what the primary has left unread, and what only the backup heard.
3. `Backup::take_over` moves the rest to `InputQueue`. The new primary takes those after its first batch and ahead of its port, as input like any other.
   To the guest they are segments that the network delayed, so its TCP discards whatever a client has repeated meanwhile.
