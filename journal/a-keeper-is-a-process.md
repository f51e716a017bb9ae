# A keeper is a process, and seats keep lines open

Seats and tails are rules without I/O. This is how they reach a real network, and how a machine that runs no guest is set up.

## The problem

A vote and a tail's first commit both lie in a failover's way. In bug 1150 a TLS handshake on crowded cores was enough to lose a race there, so neither may wait for one.
And the default keeper stands on etcd's machine, which often has no route to the replicas' link: that may be a cable between two machines.

## Lines

| question | options | chosen, and why |
|---|---|---|
| Who dials? | The lower address; the sender; both | Both, and a line works both ways. A rule by addresses fails when only one end has a route, which is the usual case for a keeper. The oldest line carries the messages, so a second one breaks no order. |
| When is a line dead? | Keepalives of our own; the kernel's count of retransmissions | The kernel's. With keepalives, a keeper whose thread waits for a slow disk, or a replica that is paused, would lose its lines just when they are needed, and a tail would start again. The kernel acknowledges for a busy process. |
| What becomes of a stalled line? | Close it and dial; dial and then close | The second. After a short cut the old line recovers by its own retransmission, sooner than a handshake could end. |
| One connection or two? | | Two. A vote behind 32 MiB of tail would wait for 270 ms at 1 Gbit/s. |
| Which thread? | | Votes go by the main loop, so that they vouch for it as heartbeats do. Tails have a thread, which the broker hands its connections directly. |

The first draft gave each line an identity, an event for its end, and a way to stop reading it. The tail's ends turned out to number their messages and keep a window of their own, so all three were deleted.

### A second path for a spare

A spare is on the link's network, so one dead switch parted all three seats, and stopped a service that 0.2.0 had carried on. Each machine without a keeper now listens at a second address too, and names it when it dials.
Seats are still known by their first address, so the protocol has not changed.

| question | options | chosen, and why |
|---|---|---|
| Which address? | A setting; the one that faces etcd | That one, unless it is set. `init` is told only the link's addresses, and a setting alone would leave every running service with the outage. |
| When does a word take it? | Once the first has stalled; always | Always. A stall is known after 300 ms, and a seat counts as silent after 200. |
| When does it count? | Always; only while no seat is heard by the first | The second. The first draft let a primary whose own port was dead win the vote and drop its sound backup. Nobody could join it, and its death then stalled clients for over 2 s. |
| And a tail? | Both; once the first has stalled; by probes | An empty message goes each 50 ms, and a path is left after 120 ms without an ACK. So that is known before the vote ends. Both would send each commit over etcd's network. |
| What of the dead path's messages, when it returns? | Reset that line; number the messages | Numbers. A reset doesn't recall what a paused process has yet to read, and a late start of an old session could cut a keeper's log back. |

The server's files go by a connection of their own, which at first knew only the link. So a spare that won with the link dead could never answer. It now gives them by the path that works. A machine that lacks them still asks by the link.

A keeper takes the third seat from an idle spare. Before, whoever called first had it. If that was the spare, a replica's death left the keeper without a seat for 5 s: `warm-spare` was protected after 5.4 s.

## The keeper's process

It is the same `Node`, so the simulator runs the real thing. Making the guest and the packet port optional in `RealEnvironment` would have put a test before about forty calls. So what every seat has is
`SeatEnvironment`, and `KeeperEnvironment` throws on the rest. A keeper gives up the unit's capabilities but the one by which it reads its key.

By default it keeps at most half of its disk, or of its memory: on etcd's machine, a full disk would stop the arbiter too.

Replicas now need the storage key without storage too. A key that the pair draws for itself would need no setting, but would end with the pair, and then a keeper's whole log could bring nothing back.

A primary without storage used to give up its shadow when memory ran short, and serve alone. A keeper's commits are made from the shadow, so that way out is gone, as it already was with storage.

## Fleets

| option | against it |
|---|---|
| A spare's warm copy holds the seat | A fleet may have no spare, and the spare that fills a place stops being a third host. |
| Every machine keeps for some services, chosen by a hash | Each would have to read every record and every machine's presence. A fleet reads only the registry, which is empty while all is well. |
| **A service's file names its keeper,** as a pair's does | It takes a machine, though etcd's will do. |

So the address is `service.keeper` and no key of the link's. A fleet's keeper runs one loop, thread and port for each service that names it.

A dropped backup keeps its guest, and so rejoined with settings that had since been changed. Its agent now asks it to leave, which it does once the keeper is whole. With the keeper away it rejoins as it is.
A loser that loads a keeper's commits has the role of a spare. Its agent saw no offer, took it for idle, and ended it after 2 s, which lost the state of any large guest to one machine's failure. Outside testing found it.
The replica now tells its agent whether it is needed, by the rule for SIGTERM, and also while it has a seat and no primary. It then ignores an order to leave, and claims no other service's place.

Outside testing stopped a backup, which ended once the keeper was whole, and then killed the primary. The keeper had every answer, but only a living primary's offer makes an agent start a replica, so nothing could load them.
A backup that waits for a successor would never end in a fleet without spares. An offer by the keeper would tie up a spare until an operator came, since one seat alone needs `--revive`. So that command has the agent start the replica.
[A fleet's upgrade](a-fleet-passes-through-a-store.md) has an entry of its own.

## The lab

`k` is only on the arbiter's network, so every test has a keeper that can't call the replicas. It is not among the status's `machines`, since scripts take each of those to have a guest.

## What the real programs showed

The pair with a keeper was protected at its first start, since the simulator had run the same `Node`. These were found only here:

| what went wrong | cause |
|---|---|
| Without storage, a loser that couldn't hear the winner gave up its shadow, and the state was lost with the winner | It took the primary for lost though the keeper heard it, and a claim that failed started another guest. Both were mended. |
| A standby that had been asked to stop ended with the only anchor, as soon as the primary died | It became a spare in order to load, and a spare was free to end. Mended. |
| A fleet's warm copy heard no seat once it had become a replica | It had dialled before it listened, so its lines named no address. Now nothing is dialled until then. |
| The lab's keeper had the address of a large fleet's eleventh machine | It has one of its own now. |

Three machines with one dead are in step, but not `protected`, since no takeover could find a second vote. Tests that killed two of three in turn now bring the first back, or have `--keeper` beside their spare.

The upgrade from 0.2.0 by a stop kept every connection of a checking load, with a keeper added and with a spare, and was followed by a failover and a power cut.

## What is left

The table has each system test's last result. They ran on several builds as the protocol changed, four to seven at once on four cores of a busy machine, with the daemon's own code unoptimised.
So a pass says little about times, and a missed time may not be the product's fault. None has run in the gate.

| module | passed | failed | not run |
|---|---|---|---|
| arbiter | 17 |  |  |
| archives | 13 | 2 |  |
| bad_disks | 14 | 2 |  |
| commands | 22 |  |  |
| crashes | 2 |  | 21 |
| create | 1 |  |  |
| deploy | 11 | 2 | 25 |
| disks_without_record | 8 |  | 1 |
| failover | 8 |  |  |
| faults_silence | 15 | 2 | 1 |
| faults_single | 51 | 4 |  |
| fleet | 23 | 2 | 9 |
| input_log | 12 | 2 |  |
| joiners | 2 |  |  |
| keepers | 13 | 1 |  |
| lab | 15 |  |  |
| lab_machines | 11 |  |  |
| last_copy | 11 |  |  |
| late_arbiter | 2 |  |  |
| late_disks | 17 | 3 | 1 |
| modes | 5 |  |  |
| monitoring | 7 |  |  |
| old_states | 22 |  |  |
| package | 1 |  | 1 |
| pair_rule | 13 | 2 |  |
| power_cuts | 36 | 3 | 1 |
| restart | 27 |  |  |
| revival | 4 |  |  |
| security_secrets | 3 |  | 3 |
| switchover | 10 | 1 |  |
| upkeep | 25 | 4 |  |
| volumes | 1 |  | 20 |
| warm_spare | 14 |  |  |
| **all** | 436 | 30 | 511 |

Not run at all: backoff, bad_input, both_hear, bulk, changed_settings, clock, comparison, cores, crafted_pages, crowded_hosts, datagrams, doctor, failing_disks, files, fleet_files, freed_memory, gateways, go, heavy_writing, images, limits, memcached, middleboxes, missed_writes, mount, mount_calls, mount_histories, names, nginx, overload, own_code, patched_stores, redis, reservations, routers, security_clients, security_hardening, separate_machines, sick_machines, signal, slow_paths, small_writes, sockets, stored_latency, strangers, stray_signals, stuck_logs, surge, threads, tight_network, updates, upgrade.

**Failures with a known cause**

| test | cause |
|---|---|
| `test_late_disks`: an earlier spare, and the restoration of a lost record | **An old state served** with one disk put back, etcd rolled back or wiped, and the third seat late. Two restarted seats now [wait for the third if etcd has gone back](a-cold-start-without-the-third-seat.md). |
| `test_power_cuts`: a spare without storage | Two replicas without storage answer while the only machine with a disk is away. They used to wait for it. [Fixed](a-stored-service-stays-stored.md). |
| `test_pair_rule`: two with a slow card | The sick machine is taken as the joiner ahead of a sound one. By reading, a loser gave way to the spare only while it heard that, which a slow card prevents. It now does unless the spare has been silent for 3 s. The failure had not recurred before that change either. |
| `test_switchover`: a lone primary that is asked to stop | It waits until the keeper is whole, which took over 10 s for a guest of 104 MB. The base was paced, and [is no longer](a-keeper-holds-a-tail.md#a-keepers-room-and-the-pace-of-its-base). |

**Failures that have not been traced.** Each showed main loops that waited for a processor, and needs a run on quiet cores: `cut clients` with storage (stalls of 2.7 and 3.8 s, which did not recur with an optimised build), random faults in a fleet, two deploys,
saving during compactions, and logins to etcd. The five tests of a failure in two steps had all passed. On the last build four of them failed with six labs at once, and passed with two. The fifth then failed before its fault, since both disks were slow, and the pair was not protected within 10 s. Two long schedules of faults were cut short. The fleet of fifty pairs has not run since the keeper's address was mended.

**Not built**

- Several tests of deleted mechanisms were rewritten to judge what clients are told, and have yet to be reviewed: in `test_arbiter`, `test_old_states`, `test_late_disks`, `test_disks_without_record`, `test_power_cuts`, `test_pair_rule`,
  `test_faults_silence`, `test_restart` and `test_upkeep`.
