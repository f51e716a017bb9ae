# Claiming places

**Problem.** A pair's spare knows one service, reads its record ten times a second, and dials when the place is empty. In a
fleet a spare must choose among services, must not crowd in with the others, and must not hold a place that it can't
fill. None of that may put P1 to P6 at risk, and those were proved of the pair as it stands.

| question | options | chosen, and why |
|---|---|---|
| Who chooses? | A scheduler; or each spare. | Each spare. A scheduler is one more thing to keep alive. |
| Where does it run? | In the replica, which would rebuild its port, guest and settings; or in a parent process. | A parent. The pair's code gained two conditions, on the host and on the epoch. A replica that fails just exits, and one service's card data is never in another's process. It costs 2.5 ms of CPU a second for each machine. |
| Where is a claim? | In the pair's record; or in a key of its own. | Its own key. Any change to the record makes the primary's next swap fail, and its votes rest on those swaps. |
| How do spares find places? | Read all records; or have lone primaries post offers. | Offers. The keys of 50 pairs came to 63 KB, and the board is empty while all is well. An offer that keeps changing also shows that there is a primary to join. |
| When is a claim dead? | etcd's leases; or when its text has stopped changing, by the reader's own clock. | The second. It needs only the swaps that we had, and can be simulated. |
| What of a write whose outcome is unknown? | Settle it, as a seat does; or ignore every outcome and read the board again. | Ignore it. A claim that lands late is seen and removed like any other. |

So a claim gives no authority. The one dangerous thing that a steward could do is end a replica, since between its look
and its kill that replica may have become the last copy. It therefore can't. It asks, and the replica decides in its own loop.

**Who goes first** is only a matter of waiting. The replica that was dropped waits for nothing, since it has the image.
The pool waits 500 ms. A spare that failed at the place waits until it has lain *unclaimed* for longer than that. A plain
back-off from the time of failure was the first idea, but three spares that each hold a claim for 4 s and rest for 8 could
keep it among themselves.

**Evidence.** The simulated crowd passed 5,000 seeds. It caught each of six rules when that rule was removed: the host, the
timeout, respect for a live claim, giving up, deferring, and noticing a lost claim. There is no Spin model of the claims:
what matters of them is that places do get filled, which depends on timing.

**What was wrong.** The first run of ten pairs under load left one pair's clients waiting for 30 s, with half of all
retransmissions lost. A replica's MAC address was a hash of its name, seeded with the service's address. For names of three
letters XXH3 only XORs the seed in, so the last letter and the last octet cancelled: 20,000 combinations gave 12,008
addresses. One pair could never have shown it. The two are now hashed as one text.

## The rules in 0.3.0

In a fleet, `abreast run` is a small *agent*. It runs the same replica as a lone pair's, as its child, for the service
that the machine works for. The agent's rules have no I/O.

1. A primary is left alone. Its agent posts an **offer** in the vacancy registry, a folder in etcd that is empty while all is well.
2. Spares read the registry five times a second. After `grace_ms`, or at once if it has a warm copy, each free one tries to write a **claim** beside the
   oldest offer, by compare-and-swap. One wins. A spare passes over offers from its own host.
3. The winner starts a replica for that service, and allows it to dial in that epoch alone. It joins as any backup does.
4. Once it is in the pair's record, the offer and the claim are removed.

| if | then |
|---|---|
| the replica that was dropped is still there | It is the standby, joins without a claim, and is sent only what has changed. If its files have been changed, it ends once the keeper has the whole state, and a new process joins. |
| its place has been filled meanwhile | Its process ends, with all that it held, and the machine is a spare. |
| the claimant dies or stalls | It stops renewing its claim, which is taken over after `claim_timeout_ms`. |
| it can't be the primary's twin, or doesn't get to join in twice that time | It removes its claim and leaves the place to others, for 1 to 8 s before each new try. Its note says why. |
| its replica ends in mid-join, as for a file that the machine lacks | The same. But such a try keeps the spare from the pairs that it has copies of, so while it has any, the wait goes on doubling, to 256 s. Restart it once it is mended. |
| there are more places than spares | The oldest are filled first. The rest serve alone until a machine comes. |
| etcd is down | No place is filled. Protected pairs carry on, and a lone primary pauses. |

Claims only share out the work. A primary takes one joiner at a time, refuses one from its own host, and enrols it by
a swap of the pair's record. A replica that has any state ignores its agent's order to leave. So a timeout that is
wrong, or a registry that is wiped, costs only time.

- A copy takes twice the pair's `image_bytes`, and 128 MiB. It is begun only if that leaves a tenth of the machine free, and fits `warm_mib`. If less than a twentieth is free, the largest copy is ended.
- When the spare claims a place, that pair's copy becomes its replica. Once that is joining, **all its other copies are ended,** and those pairs are cold until another spare has taken them.
  At a place where it has failed before, they stay until it is the backup, as long as a fifth of the machine is free.
  Until it is joining, it leaves a place for which it is cold, or at which it has failed, for one that it is warm for.
- It keeps no copy of a pair that has a replica on its own host, nor of two whose different overlays would need one interface. It may still fill their places, cold. Each try at such a place ends the copies whose overlay is in its way.
- Of two pairs that share a host, it leaves one to any other spare that could take it, and that pair is cold while its copy moves. If there is no such spare it keeps both, but can fill only one place. So run as many spares as any host has replicas.
- A copy is begun anew when the service's file or the machine's is changed, and ended when the service's is removed.

- A replica whose agent dies leaves as on SIGTERM. So a lone primary serves on, and the next agent adopts it. If only the agent stalls, the replica
  serves on, but offers no place. systemd restarts such an agent where that loses nothing.
