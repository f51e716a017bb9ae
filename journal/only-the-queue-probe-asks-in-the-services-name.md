# Only the queue probe asks in the service's name, and simulated clients have a loss window

**Problem.** About one overload in 10,000 failed, which is one CI run in 17. Half of those were `collapse`.

**How we knew.** The two known seeds were traced with each ARP request, each repeat, and the queue that the lone primary believed in. It measured 90 ms where the round trip took 450,
and so stopped holding repeats back. [`QueueProbe`](../src/protocol/health/queue_probe.h) knows its answer only by the service's address, and the ARP table asked from that address too, after each repeat.
So repeats hid the queue, and that let more repeats out. The table now asks from no address, as a backup's always has.

That was not most of it. In other slow drains the primary knew of the queue throughout. The simulated clients went on sending new requests behind one that had timed out, and each drew a duplicate ACK,
which the bottleneck multiplies by its crowd. Linux doesn't (RFC 5681's loss window). On loopback, with a receiver that drops everything and a write every 500 ms, `TCP_INFO` showed a window of 1,
and all seven writes after the first timeout unsent. In a full network the simulated clients now do the same. Linux's first repeat is a tail loss probe, which leaves the window open. A reviewer found that the model shut it one repeat too soon, and that is mended. No check or limit changed.
The figures in this section are from before that.

Every `collapse` whose scenario was looked at had a queue of 300 ms. So these runs skip all seeds but those with that queue and a load of 0.6, which are one in 36.

| | `collapse` | of seeds |
|---|---|---|
| before | 11 | 300,000 |
| the system's fixes alone | 18 | 1,200,000 |
| **and the loss window** | 2 | 1,200,000 |

The planted `repeats_not_held_back` collapses in 17 of 400 seeds with the loss window, and in 23 without. In a review's 2,000 other seeds it was 130 and 133, and the other five planted bugs of overload were caught as often too.
But the false answers above now show less: put back, they collapse in 6 of 40,000 runs with that queue and load, and in 9 of 10,000 without the loss window. The mended system does in 2 of 40,000. So only their unit test guards against them.

| not kept | why |
|---|---|
| A grace of 1.2 s for the guest's repeats | Worse: 9 failures in 100,000. Most are for real losses. |
| Holding repeats for 1.4 s after a drop, while the probe catches up; and no copy of a repeat to other routers | Together they about halve the drains of over 3 s. Both are true gaps, but each is one more rule. |
| A simulated guest that repeats all in one segment | It helps, but the real one repeats each write by itself. |

**Wrong guesses.** I took the probe for the whole cause. Then the first 300,000 seeds with only the system's fixes had 1 failure, and the next 900,000 had 17.

## Other failures that were met

None lost data or gave a wrong answer. The mended ones have unit tests, since any change to the code changes what a seed does.

| check | cause | now |
|---|---|---|
| `congested` | The same false answers. | As above. |
| `held` | For one round after a confirmation, output that had missed the cut had no age. A heartbeat in that round granted a lease beyond rule 8's deadline. | The age is kept. |
| `reset`, under overlapping faults | Only the backup's guest made a RST. The primary was too sick for a checkpoint, and the arbiter was wiped. At the takeover, 1.5 s later, the RST was too old to be sent. | It doesn't age while the primary is sick. |
| `blame`: silent | Behind a queue, a joiner entered the record 3 ms before it was given up for its silence. | An overdue one waits. |
| `blame`: could not keep up | A thin link built the strain. The backup's guest then worked off a burst for 250 ms, and had the greater share of blame at the verdict. | **Left:** `--overload --seed 214089342391985` has that verdict now. |
| `P3` | A machine could not send to clients for 1.7 s, in which an operator switched over 28 times. Each time that it handed over, the answer to the new primary's first probe of the shared MAC address was flooded to it before it had stepped down. It took that for an answer of its own, so it was never found to be cut off, and was handed the service again. | An answer at the shared address never shows that a machine can send. That seed's longest stall is 338 ms. |
| `calm`, `recovery` | A lone client's shut window had refused a probe of one byte. The backup's keepalives were then in sequence, and drew no reply, so a detour began for nothing, or never ended. | After a lone byte, a keepalive starts one earlier. Always doing so would put some before their stream, which the oracle refused. |
| `recovery` | Mutes in a row had made the detour outlast the run's 20 s. It served the clients. That was read off the trace's end, and not proved. | **Left:** `--seed 104573526250997`. |
| `replay` | After a pause amid switchovers, one segment was replayed that the guest had had. TCP discards it. | **Left:** `--seed 255224549364949`. |

## What is left

| fresh seeds | in one CI run | failed before | failed now |
|---|---|---|---|
| overloads | 600 | 6 of 60,000 | 3 of 192,000 |
| faults | 3,400, with the sanitizers' | 1 of about 70,000 | 2 of 640,000 |

So about one CI run in 50 fails, where it was one in 10. That rests on five seeds. The planted bugs' seeds are fixed.
Two of the overloads are `collapse`, 280217100096192 and 280217100096620. Those that were traced earlier were kept full by repeats for real losses, and the simulator has neither the pace nor the guest's budget for those.

**A cost.** Linux gives no proxy ARP to a request from no address. So a lone primary can no longer find a next hop that is reached only in that way, as a backup never could. That is from its source as we know it, and was not tried.
