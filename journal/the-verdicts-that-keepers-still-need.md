# The verdicts that keepers still need

With keepers a wrong verdict loses nothing. So the question was whether `CardCheck`, `CrossCheck`, `Triage`'s grades and `Parting` could go, which are there to pick the right machine. Each was switched off in turn, in one build.

The simulator ran two machines and a keeper without storage, with one machine sick until it died. Its demand that the sick machine must not win was dropped, so that only harm to clients counted. The table has the runs that failed.

| without | 286 sick machines of all kinds | 60 primaries that lose 30% of their IP | 60 such backups |
|---|---|---|---|
| nothing | none. The longest stall was 1.4 s | none, 0.6 s | none, 0.25 s |
| `CardCheck` | 11 held output too long | not run | not run |
| `CrossCheck` | none | 2 stalled for over 2 s | none, 0.76 s |
| the grades | 1 stalled for over 2 s, 2 held output too long, and 2 blamed the link | 6 stalled for over 2 s | none, 0.25 s |

No run lost anything. Without `Parting`, three unit tests left the service on a guest that crawls or a primary that is mute, and no machine was left to take it back.

**All four stay.** The study expected the third seat to measure both cards. But it only votes for whoever asks first, and a sick machine that wins goes on serving badly, since it has a keeper and needs no joiner. To delete them, the voter would have to compare the two.

**The other direction.** A primary with a long queue of its own hands over on mere suspicion, but only beside a warm spare. Without one, a card that is slow on the way in stalled clients for over 2 s in 6 of 6 trials of the real programs, which lost nothing.
Letting it hand over beside a keeper too changed the primary for no gain in 4 of 300 simulated overloads. A real overload would do that once a minute, against rule 22, so it was not kept. [That stall](bugs/107-a-primary-with-a-slow-card-never-yielded.md) remains.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Leases

No frame leaves `Egress` without a lease. A lease is counted by its holder's own clock, from when the holder sent the message that was answered.

| holder | has it from | lasts | see |
|---|---|---|---|
| a backup | each `Heartbeat` | the timeout | `Peer::beat`, `Backup::on_heartbeat` |
| a primary with a backup | each `HeartbeatAck` | the timeout | `Peer::on_ack`, `Primary::lease_until` |
| both, just after [a switchover](../docs/internals/failover.md#a-switchover) | `Demoted` | the timeout | `Peer::on_demoted`, `Backup::carry_on` |
| a primary without a backup | each write that etcd accepts, and a second seat's word | 750 ms | `Primary::arbiter_allows_until` |

Only the new primary of a switchover counts from when a message came. That is safe: `Demoted` came before the swap, and the old primary begins to wait only after the swap.

The timeout is `timing.peer_timeout_ms` and two of the link's round trips ([`RoundTrip`](../src/protocol/flow/round_trip.h)), so a queue is not taken for a death. For a joiner it is at least 100 ms, and until its first cut [a silence of 1 s is borne](a-resync-outlasts-a-pause.md).
Leases only fence a replica that has been replaced. New bytes need both guests or a keeper, and never rest on a clock.

### Which replica is sick

A wrong verdict loses nothing, but clients wait until it is undone. So the replica that stays needs evidence of being well. [`Triage`](../src/protocol/health/triage.h) judges that, by the same rules in both roles.
Each replica measures its `Vitals` all the time, and sends them with each heartbeat or ack. A sign counts only if the partner's was better.

| sign | doubtful | sick |
|---|---|---|
| The gateway's answers | | None in the last 50 ms, or none since the partner fell silent |
| Probes unanswered since a silent partner was overdue | 1 | 3 |
| Probes missed, less three for each that the partner missed | 1 | 14, or 3 if its trains of probes lose 5% and the partner's next to none |
| A [`CardCheck`](../src/protocol/health/card_check.h), while clients wait for the link or the network, or probes are missed | The card is four times as slow as the partner's, or four times as lossy | The pair must part, and the card is doubtful or was that slow in a single train. Or it is that slow, and the primary's network is full |
| The share of time that the main loop was held up, other than by its own work, beyond the partner's | 15% | 35% |
| Pings, by [`EchoProbe`](../src/protocol/health/echo_probe.h) | Three of the primary's lately lost, or unanswered in a silence | The primary hears no IP, or only the backup's pings are answered |
| 32 pings that each bounces off the other in a silence, by [`CrossCheck`](../src/protocol/health/cross_check.h) | The backup loses one, and the primary says by ARP that it is well | The same with 3. Or the primary loses some, and a ping of the gateway too, unless the gateway then forwards 16 or more packets back and loses none. If it answers no pings: over 6 of those packets, but not all |
| The primary's copying of the image | | It has work for five times as long as it has a processor, and the pair must part for the delay |
| The primary's guest | | It is stuck, crawls, has a runaway thread that its twin hasn't, or owes an answer that its twin has given |

A replica that is well takes over, or goes alone, at once. A doubtful one first waits 300 ms and a sick one 600 ms, in which a partner that lives and is well wins the record.
A replica whose guest stands still waits until the guest moves, since it could answer nobody.
Once the partner is overdue, or says that it hears nothing, the gateway is probed about 20 times in quick succession.

A replica that is only held up is told from a dead one by its kernel, which goes on acknowledging the control channel. And the longest pause under 400 ms is remembered for 30 s, since another is likely.

| who | bears a silence of | if |
|---|---|---|
| both | 170 ms, though leases end sooner | [always](a-hiccup-costs-no-copy.md), unless `peer_timeout_ms` is below its default |
| both | 1.5 times that pause, up to 140 ms | either has paused |
| the primary | 1.5 times the backup's pause, up to 400 ms | the backup has paused |
| the primary | 400 ms | the backup's kernel answers |
| the backup | 1.5 times its own pause, up to 400 ms | the primary's kernel answers, since a takeover would then gain nothing |

- A sick primary asks its backup to take over: for a stutter only once clients wait, and for a silent gateway after [250 ms](../docs/deployment.md#routers). So does a doubtful primary that would otherwise drop its backup for being slow.
  It then makes no checkpoint for 500 ms, and carries on if nobody has taken over.
- A backup that loses frames sends by way of the primary. A backup that stutters is dropped once clients wait. If downloads fill the outlet, they must first have waited for the hold limit.
- A machine that was put out for loss or a stutter stays out while that lasts, for up to 10 s.
- An ailment may go with the role, and not with the machine. So a replica that has twice taken over for loss, a stutter or a crawl, and has not been well for a second since, no longer yields for it.

### A failover

1. `Backup::doubt` finds that the link has broken, or that the primary has been silent for as long as is borne, and two heartbeats more: 190 ms on a quiet network, or 20 with [the fast profile](../docs/configuration.md#the-fast-profile).
   Heartbeats which say that the primary hears nothing count as silence. Or a heartbeat says that the primary is [the sick one](../docs/internals/failover.md#which-replica-is-sick).
2. `Backup::keep_session` checks that etcd answers, beginning halfway through the silence. Then `Backup::withdraw` ends both leases, and `ArbiterSession::swap` gets [a second seat's vote](../docs/internals/failover.md#seats) and writes a record with
   the next epoch. If the primary has gone alone first, the claim fails and the backup [stands by](../docs/internals/failover.md#the-loser).
   A backup that is not provably well [waits first](../docs/internals/failover.md#which-replica-is-sick). After an outage, or if clients can't hear this machine, `Backup::defers_to_primary` first gives a living primary up to half a second to win the record.
3. `Backup::take_over` has `Node::change_role` put a `Primary` in its place. The new role keeps the guest, its offsets, and [the table of connections](the-backups-table-outlasts-a-takeover.md) as far as `Comparator::promote_backup` finds them released. `Egress::announce` moves the address by ARP.
4. `Primary::issue_input` marks the first batch `kResend`, which has the guest [send again](../src/guest/tcp/sender.cc) all that is unacknowledged, but for [a flood's SYN-ACKs](syn-acks-of-a-flood-wait.md). [`RecentResets`](../src/protocol/egress/recent_resets.h) adds the RSTs that the guest has forgotten.
   Clients resend what the old primary took with it, about 200 ms after they first sent it, unless that is [replayed](../docs/internals/failover.md#a-failover).

After an outage of over 400 ms, clients' timers have backed off. So during [`RtoRecovery`](../src/protocol/egress/rto_recovery.h) answers leave at once, but each connection's next ACK waits until
its client has sent a new timestamp. [Echoing that](a-timer-that-remembers.md) makes the timer short again, ready for the next failure.

### Losing the backup

1. `Primary::peer_fault` finds that the backup is silent, has hung up, has asked to leave, or is too slow for [the controller](../docs/internals/overload.md).
2. `Primary::keep_backup` checks that etcd answers, likewise early, and that the primary itself is healthy. It takes the backup's lease back, or waits it out, since one machine releases at a time.
3. It swaps the record for one with the next epoch and no backup. If the backup has taken over first, the claim fails and the primary [stands by](../docs/internals/failover.md#the-loser).
4. `Primary::resume_releasing` directs the outflow to `Egress`, behind the gate that [a keeper](../docs/internals/failover.md#keepers) opens. Nobody knows which of the last answers had left the backup, so the guest sends again all that is unacknowledged, as at a failover.

A backup also asks to leave when [`MemoryWatch`](../src/daemon/loop/memory_watch.h) finds that its machine can no longer hold the guest twice. Both keep their shadows, since a keeper's tail is made from the one and leads on from the other.
A guest grows only by [an allowance](../src/guest/core/allowance.h) that the host renews, and stands still when that runs out. Only after `serve-alone` does a primary without storage give up its shadow, and it fills none until there is room. So no burst can outrun a host that is held up.
