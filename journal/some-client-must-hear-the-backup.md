# Some client must hear the backup

Since [bug 160](bugs/160-probes-reset-clients-behind-a-nat.md), the keepalives below carry an old ACK, so that they can end no connection.

**Problem.** The backup sends all answers, and only ARP showed that it could. A filter on source addresses, a black hole or a stuck sending thread lets ARP pass.
The service was then down for good, while the status said `protected`.

| option | |
|---|---|
| Ping the gateway from the service's address. | Works while idle, but many routers don't answer, and it sees no further than the first. |
| Count repeats. | A full network repeats too, and any client can forge them. |
| Make our timestamp a clock, and read the echoes. | Exact, but [it stands still](a-timer-that-remembers.md) so that no failover can move it back. |
| Drop the backup. | It would rejoin and stall clients again, and the state would have one copy meanwhile. |
| **Look for one client that does hear it.** | Chosen. A hostile client can add repeats, but can't take away an honest one's ACK. |

## The rule

Once the primary's guest sends anything again, some client must reply within 300 ms and the pair's own queues. A reply is an ACK of what was sent since, or any bare ACK in sequence.
After 100 ms without one, the backup sends keepalives to up to 32 connections at a time, so idle clients count too. A busy service hears a reply at once, and rests for 250 ms.

If none comes, the same is tried by way of the primary. If clients hear neither way, the backup is not at fault, and nothing is said. If they hear the detour, it stays,
or the backup is dropped if the network has no room for it. Nothing can be learnt of the backup's own way without using it, so that is tried again after 1.5 s, and then after twice
as long as the fault has lasted, up to 32 s. The second failure makes the status say `backup_unheard`. The first may be the ill luck of a service's only client.

The end of any detour used to be timed. Now the primary counts the detoured frames that have left its machine, and the backup waits for that count.

## Measured

The main load, 2 ms apart, with the backup muted for 10 s. The machine was shared and busy, and each figure is from one run.
With the first try after 0.5 s, its stall ran into the first one's backlog, and clients waited 1.9 s. So that try now comes later. No undisturbed run has measured that.
At 200,000 packets/s the backup was dropped for want of room, and again when it had rejoined. The longest stall was **2.7 s**, and **2.2 s** once answers were paced by the network's queue.
There the detour began 0.5 s after the fault, the drop came at 0.9 s, and the rest was the backlog. **So P3 was missed on a tight network.**

In one more run there, the whole machine had just been frozen for 24 s. The drop took 4.4 s, and clients waited **13 s**. The wait for a reply then grew with the pair's queues, without bound,
and for a full network to clear, which may be why. The first is now bounded, [by no less than the hold limit](the-wait-for-a-reply-follows-the-hold-limit.md). The second can still take 6 s, and that run was not repeated.

## What the simulator found

- A full network that lost half of seven clients' frames passed for a mute backup in 6 of about 2,500 overloads. A congested primary now asks for no keepalives, which had filled it further, and waits for the congestion to pass. Waiting only 0.9 s longer still failed 2 in 3,000. It waits at most 6 s, since it may be wrong about the congestion.
- A lone client that lost 8% of its packets raised the alarm in one seed of some 250,000: it had lost an answer just before the verdict, and so ignored the keepalives. With under four clients that owe an ACK, the wait now lets the guest's timer have its turn. Worse luck can still do it, for a few seconds.
- A joiner sent keepalives before it had its first checkpoint.
- The detour first grew with each failed try, and rejoins are tries too. So a fault of 5 s could keep the pair unprotected for 32.

## Limits

- One client that hears the backup, or says so, acquits it. So a filter on some clients goes unnoticed [unless they answer pings](bugs/114-clients-that-only-the-backup-could-not-reach.md), and so does one stuck sending thread of two, until its queue is full and stops the other.
- Nobody acknowledges a RST, so a client that waits for nothing else shows nothing.
- If every client is over 300 ms away, their late replies may pass for replies to the detour.
