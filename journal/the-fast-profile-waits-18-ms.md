# The fast profile beats every millisecond, and waits 18

**Problem.** A failover was to stall clients for at most 50 ms at the main load, also 2 ms apart, and half an hour on a quiet machine was to bring no false one. The first wants a short timeout, and the second a long one.

**What made our own heartbeats late.** A trace logged each round of the main loop that took over 3 ms, with its context switches and page faults.

| gap | cause | now |
|---|---|---|
| 4 to 17 ms, about 3 s after each join | The header compressors' tables grew past 28,000 connections, all at once. The comparator's and the rewriter's are the same kind. | `ShardedMap` grows a 32nd at a time. |
| 16 ms at a joiner's first cut | The whole table of connections was sent and entered. | [It is copied beforehand](the-table-is-copied-before-the-first-cut.md), and a joiner is given 100 ms until it is in the record. |
| 10 ms and more in a backlog | The loop read 1,024 messages at a time, whatever their size. | It reads each source for 0.5 ms. |
| 20 to 35 ms, once for each guest | The first join after a guest's start. It sleeps once, presumably to set up write tracking. | Left. No backup is in the record then, but clients wait for it. |
| 4 to 20 ms | Other programs had the core. | Nothing of ours can help. `abreast doctor` measures it. |

Checkpoints and status calls made no gap of 3 ms.

**Stalls,** in ms, on a quiet EPYC virtual machine, by `unnoticed` and `unnoticed-far` with the faults 7 s apart, and with the trace compiled in. Each row is a run: the primary killed, paused and cut off, and the backup killed.
Both builds had a heartbeat of 2 ms and a timeout of 20. Every answer was right, and the pair was protected within 3.7 s of undoing each fault.

| | no delay | 2 ms apart |
|---|---|---|
| `1de097c`: [a cheap takeover](the-backups-table-outlasts-a-takeover.md) | 43, 36, 45, 31 | 123, 92, 73, 58 |
| | 47, 43, 56, 49 | 65, 39, 52, 52 |
| | 53, 39, 42, 36 | 68, 59, 44, 62 |
| `b142a98`: the table copied ahead, and a drain at 5 times the load for 1.5 | 46, 34, 36, **60** | 45, 41, **53**, 35 |
| | 34, 33, 34, 30 | 43, 47, 40, 38 |
| | 37, 40, 38, 30 | **52**, 47, 41, 37 |

In the 60, etcd took 7.9 ms for the swap, where it usually takes 3. The first answers leave 32 ms after a primary's death, or 37 when 2 ms apart. The rest is thought to be the backlog: a busy client's window fills during the silence,
and what it sends next waits behind 2,000 other requests.

**Options.**

1. *A heartbeat of 2 ms and a timeout of 20,* as measured above. A backup takes over after 24 ms. It bears a primary's pause of 22 ms, and the primary bears a backup's of 18.
2. *1 and 18.* Chosen, because two of the misses were by 3 ms. It takes over 4 ms sooner, and still bears pauses of 19 and 17 ms. It costs 500 more packets a second each way. The gain is by arithmetic: see [the figures](../docs/performance.md) for later runs.
3. *A stall of 20 ms* would need a timeout of about 7, since the swap, the resend and the backlog take 12. A quiet machine's longest gap in ten minutes was 4.3 ms, and one tick of the scheduler is 4, so that leaves no margin. Not tried.

**A guest that fails alone.** At `b142a98`, one run each:

| | default | fast |
|---|---|---|
| the primary's guest is killed | 288 | 93 |
| it hangs | 469 | 80 |

A death took that long because Linux frees the 4 GiB before it tells the parent. So `Loop` now looks in `/proc` once a guest with input has said nothing for 5 ms. On a busy machine, with 4 GiB but only 5,000 requests a second, the stall was then 27 ms with the fast profile and under 25 with the default.

The fast profile gives a hang 60 ms, but only in lockstep. The simulator found that in periodic mode, where no twin runs, it failed over whenever both machines were slow. And the twin must have been ahead for half of the time,
or a long pause of the server's own would be blamed on whichever guest finished it second. The lag limit is not scaled: it is about load, and not about how quiet a machine is.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### The fast profile

`timing.profile = "fast"`, or `abreast init --timing fast`, is for machines with cores of their own, on a link that loses nothing. Give every machine the same profile.
[`abreast doctor`](../docs/guests.md#asking-the-doctor) says whether it fits, and `longest_silence_ms` in the status shows how near a running pair has come to a false alarm.

| | default | fast |
|---|---|---|
| A silent backup is dropped after | 170 ms | 18 ms |
| A silent primary is replaced after | 190 ms | 20 ms |
| A primary's guest that hangs is given up after | 300 ms | 60 ms, in lockstep mode |
| A guest that crawls, or a backup's that hangs, after about | 300 ms | 160 ms |
| While the network has no queue, a backlog of answers leaves at | 1.5 times the load | 5 times |

The first two are at least `peer_timeout_ms` and two of the link's round trips, and one swap of the record follows each. While a spare is still warming, the default profile bears a primary's stuck or slow guest for 700 ms. In either profile they are [longer](../docs/internals/failover.md#which-replica-is-sick) for 30 s after a pause,
for a backup whose kernel still answers, and if the survivor has reason to doubt its own health. Until it is in the record, a joiner is always given 100 ms, and 1 s while it is being copied to. A joiner's first answer may take 150 ms more, so replicas that are 250 ms or more apart don't pair.
Clients see so short a failover only with [`service.both_hear`](../docs/deployment.md): otherwise they wait about 200 ms to repeat what the old primary took with it.

A machine that merely stands still for that long is taken for dead. That never costs an answer. It costs a stall, and the pair is unprotected until that machine or a spare has joined.

## Hearing on both machines in 0.3.0

The primary does that by announcing a *shared MAC address*, from which no frame ever comes. So the network never learns where that is, and floods what clients send.

Answers are never flooded. If clients use TLS, all that is heard is encrypted. A spare's kernel discards the frames, and a backup keeps each only until the primary has passed it on, or for 2 s and up to 32 MiB in all.

**It costs packets.** At the main load the backup handles 189,000 a second on a flat network and 140,000 on an overlay, in place of 80,000. The router sends a copy of each request to every machine.
On a network that is nearly full, that costs latency. So `abreast init` turns it on unasked only with both `--router` and `--timing fast`,
where only your own machines hear, and the short timeouts would gain little without it. `--no-both-hear` overrules that.

**It is checked, and never relied on.** The primary announces the shared address only while it has a backup, and both have just heard the gateway's answer to a probe for that address.
Otherwise, and while the network is congested or loses many of those answers, it announces its own, and the pair is as safe as without the setting. The backup also compares how much it hears with how much the primary passes on.
