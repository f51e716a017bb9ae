# The list of promises, and each check of it

This is all that the user's brief and the documents promised at `6b8b72c`. Ids never change, and no row is ever weakened. A broken row is a bug, even if a document admits it.
The numbers are [those of the bugs](bugs/README.md). "Held" means that it was tried from outside, and that no run broke it.

Each check was made by somebody who had not written the code, with every node as its own process in a lab. It recorded what clients sent and got while nodes failed under load, and judged that record.

| date | commit | answers | faults | what the record showed |
|---|---|---|---|---|
| before 6 January 2027 | `6b8b72c` | 126 million | about 9,400 | No wrong answer and no reset. The state was lost three times, by bugs 7 and 16. 21 rows held, 41 were broken, and 8 were not checked. |
| 6 January 2027 | `b90e75a`, whose programs are the same | 44 million | 446 | No wrong answer and no reset. The state was lost nine times, by bugs 1, 2, 16 and 81. 32 rows held, 9 of them only in part, 37 were broken, and 1 was not checked. Bugs 85 to 98, but for 95, were found meanwhile by others, and are not in this column. |
| 6 January 2027 | `adefc5d`, after most of the fixes | 9 million | 114 | No wrong answer and no reset. The state was lost once, by bug 81, on purpose. 49 rows held, 26 of them only in part, 7 were broken, and 14 were not checked. **This check was much smaller,** and did not provoke most of the bugs that are still open, so a row that held in it doesn't close them. |
| 6 January 2027 | `2c098f5` | 56 million | 293 | No wrong answer. Scripts beside that record lost the state seven times, by bug 107 and by new ways to bugs 1 and 2, and found bug 114. 52 rows held, 10 were broken, and 8 were not checked. Many that held rest on one case, and most open bugs were not provoked again. Tight networks, overload, nginx and HAProxy were not run. Bugs 105 to 118 that others found meanwhile are not in this column. |
| 6 January 2027 | `2eee30f` | 33 million | 153 | No wrong answer and no reset. The state was lost twice on purpose (bug 81), once by bug 139, and four times beside that record by new ways to bugs 9 and 107. 42 rows held, 10 more only in part, 14 were broken, and 4 were not checked. The host was very busy, and the rows about capacity had no control. Most open bugs were not provoked again. Bugs 132 to 134 and 137, which others found meanwhile, are not in this column. |
| 7 January 2027 | `73d70db` | 90 million | 735 | No wrong answer and no reset, but for the state that was lost on purpose (bug 81). 39 rows held, 14 more only in part, and 17 were broken. It found bugs 146 and 147. Rows outside the core rest on earlier cases and on the project's own tests. Sixteen open bugs were not provoked again. Bugs 140 to 145, and new ways to bugs 25, 33, 58, 83 and 118, which others found meanwhile, are not in this column: they broke B3, B5 and G2 too. |

After the last fixes, a part of that check was run again, at small size only: 1.4 million answers and 137 faults, with no wrong answer. Of the rows that it covers, only F2 was broken, by bug 147. The code then lacked only one line of bug 141's fix.
On the same code, 89 of outside testing's 91 cases held, each run once and without its variants. One of the others is bug 71's, and the other reopened bug 70. Of about 507,000 fresh seeds of the simulator, 7 failed: see bugs 9, 67, 114 and 149. **At that rate about one run of `./run test` in twenty fails by chance.**

## The brief

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| B1 | No client ever receives bytes that the surviving replica's state does not contain. | held | held | held | held | held | held |
| B2 | Each connection carries exactly what one server would send: in order, with no gap and no repeat, through any single crash. | broken: 52, 55 | broken: 52, 55 | held | held | held | held |
| B3 | A single failure resets no established connection, not even one that is idle or half closed. | broken: 65 | broken: 65 | held | broken: 1, 2, 107 | held | held |
| B4 | A single failure stalls no client for more than 2 s. | broken: 1 to 5, 8 to 10, 40, 66, 67, 69, 70 | broken: 1, 2, 3, 8, 9, 10, 40, 66, 67, 69, 70 | broken: 70 | broken: 2, 107, 114 | broken: 2, 69, 107, 114 | broken: 7, 102, 114 |
| B5 | A response is saved once its bytes leave: whatever a client was told is still true after any single failure. | broken: 21, 33 | broken: 21, 33 | held | broken: 1, 2, 107 | broken: 7, 9, 107, 139 | held |
| B6 | If the replicas can reach neither each other nor the arbiter, output pauses, and the same connections carry on afterwards. | held | held | held | held | held | held |
| B7 | Two sides never both release output. | broken: 23, 24, 27, 28 | broken: 23, 24 | held | held | held, in part | broken: 25, 83 |
| B8 | One pair carries 40,000 connections and 60,000 requests/s to a guest of 4 GiB, and stays protected. | broken: 71 | broken: 71 | held, in part | held | held | held |
| B9 | Different initial sequence numbers, IP IDs, segment boundaries and timing force no checkpoint, and every real difference forces one. | held | held | held, in part | held | held | held |
| B10 | At scale: a storm of miscompares doesn't stop the service, and it recovers by itself. | held | held | held, in part | held | held | held |
| B11 | At scale: a backup that lags starts no spiral of backlog, timeouts and checkpoints. | broken: 69 | held, in part | held, in part | held | broken: 139 | broken: 102, 139 |
| B12 | At scale: tables of connections and offsets don't leak, and offsets stay right through checkpoints and any number of failovers. | held | held | held | held | held | held |
| B13 | At scale: checkpoints of a 4 GiB guest that dirties pages heavily time no client out. | broken: 7, 69 | held, in part | not checked | held | broken: 7 | held, in part |
| B14 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | broken: 11, 16, 24, 40 | broken: 11, 16, 40 | held | held | broken: 7, 9, 107, 139 | broken: 81, 83 |
| B15 | A replica or spare that comes back, with old state or none, catches up before it answers or can be promoted. | held | held | held, in part | held | held | held |
| B16 | A member of etcd that comes back with an old or empty disk catches up before it votes or answers. | broken: 24 | broken: 24 | held | held | held | held, in part |
| B17 | Data that was confirmed as saved is never lost. | broken: 1 to 7, 11 to 21, 25, 26, 30, 31, 81 | broken: 1, 2, 16, 81 | broken: 81 | broken: 1, 2, 81, 107 | broken: 7, 9, 81, 107, 139 | broken: 81, 82 |

## The stream

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| T1 | No byte is acknowledged, and no window offered, beyond what both replicas hold, and neither is taken back. | held | held, in part | held, in part | held | held | held |
| T2 | A write that fits one segment reaches the client whole, even if it miscompares. | not checked | held | not checked | held | held | held |
| T3 | A miscompare holds only its own connection. | held | held | held | held | held | held |
| T4 | After each checkpoint the backup's image equals the primary's, and no client can make a digest hide a difference. | held | held | held, in part | held | held | held |
| T5 | Lag alone never causes a checkpoint, and a backup that holds output up is dropped within 1 s. | held | held | held, in part | broken: 114 | held | broken: 102 |
| T6 | A full table refuses new connections, and evicts no live one. | not checked | held | not checked | held | held | held |
| T7 | Connections that the server opens have all the promises of a client's, even in their handshake. | broken: 19, 46, 75 | broken: 19, 46, 75 | held | held | held | held |
| T8 | Small MTUs, fragments, a router's failover and rare uses of TCP work as with Linux, also through a failover. | broken: 53, 55 | broken: 53, 55 | held | held | held | held |

## Failover

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| F1 | `protected` means that a takeover would work now, and would change nothing that the server or its operator relies on. | broken: 6, 9, 35, 46, 47, 66, 70, 71 | broken: 6, 9, 35, 46, 47, 70 | broken: 70 | broken: 1, 114 | broken: 2, 114 | broken: 114 |
| F2 | The sick machine is the one that goes: a primary that hangs, crawls or can't reach clients yields to its well backup. | broken: 1 to 6, 8 to 10, 50 | broken: 1, 2, 3, 5, 6, 8, 9, 10, 50 | held | broken: 1, 2, 107, 114 | broken: 2, 7, 9, 107 | broken: 6, 147 |
| F3 | A takeover from a silent primary takes under 200 ms, and at once sends again all that is unacknowledged. | held | held | broken: 103 | broken: 103 | broken: 1, 69 | held, in part |
| F4 | A healthy pair serves on without the arbiter, and a lone replica pauses. | broken: 41 | broken: 41 | held | held | held | held |
| F5 | Losing one member of etcd, even its leader during a takeover, costs no more than an election. | held | held | held, in part | held | held | held |
| F6 | Without a lease a replica sends clients nothing, not even ARP. | held | broken: 95 | held, in part | broken: 95 | broken: 95 | broken: 95 |
| F7 | `when_alone = "pause"` releases nothing without a backup, and `when_arbiter_lost = "pause"` nothing without etcd. | held | held | held, in part | held | held | held |
| F8 | A pair that has lost a replica becomes protected again by itself, under load, once a machine is there. | broken: 7, 12, 13, 15, 34, 47, 48, 68 | broken: 12, 13, 15, 34, 47 | held, in part | held | broken: 7, 89 | broken: 7, 13 |
| F9 | Once its cause has passed, a backlog drains as fast as the spare capacity allows. | broken: 67 | broken: 67 | not checked | not checked | not checked | broken: 146 |
| F10 | A switchover keeps B1 to B7 at every step, loses no packet, and leaves the pair protected. | broken: 72, 73 | broken: 72, 73 | held | held | broken: 89 | held, in part |
| F11 | SIGTERM never takes the only state with it. | broken: 17, 72 | broken: 17, 72 | held | held | held | held |

## Options that must keep B1 to B17

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| O1 | `both_hear`: the backup replays what died with the primary, and nothing is applied twice. | held | held | held, in part | held | held | held |
| O2 | The fast profile: a false alarm costs a stall, but never an answer. | broken: 7 | held | not checked | held | held | held |
| O3 | A warm spare joins quickly, and its copy is never taken for a state. | held | held | held, in part | held | held | held |
| O4 | Several cores: threads may race, and the loss or stop of one core is a single failure. | broken: 15, 37 | broken: 15, 37 | held | held | held | held |
| O5 | A routed network, distant replicas and distant clients change no promise. | held | held | held | held | broken: 107 | held |
| O6 | Periodic mode and paced output change no promise. | broken: 10, 34, 42 | broken: 10, 42 | held, in part | broken: 2 | held | held, in part |
| O7 | In a fleet, an empty place is filled without an operator, by one spare on another host, and other pairs don't notice. | broken: 48 | held, in part | not checked | held | held | broken: 134 |

## The record, and old states

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| R1 | A pair that has lost both states stays down until an operator says otherwise, and never starts empty. | held | held | held | held | held | held |
| R2 | An etcd that is wiped or rolled back never makes a second primary, and a pair that is in touch repairs a rollback. | broken: 27, 28, 49 | broken: 27, 28, 49 | held | held | held | broken: 83 |
| R3 | An older state never comes back by itself: it takes a confirmation, fresh entropy and a reset of its connections. | broken: 26 | broken: 26 | held, in part | held | held, in part | broken: 83 |
| R4 | No command destroys a living state by mistake, and a pair has one arbiter, known by its identity. | broken: 23, 25, 26 | broken: 23, 25, 26 | held | held | held | broken: 25 |
| R5 | Abreast never ends both replicas, nor the last: not for a client, a signal, a stuck log, a joiner or a limit of its own. | broken: 11, 14 to 16, 18 to 20, 56 | broken: 11, 14, 15, 16, 19, 20, 56 | broken: 22 | held | held, in part | held, in part |
| R6 | Upkeep needs no restart: certificates, passwords, etcd's members and interfaces are taken up while it runs. | broken: 43 to 45 | broken: 43, 44, 45 | held | held | held | broken: 134 |

## The server

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| G1 | Debian's own Redis, memcached, nginx and HAProxy keep B1 to B7, unmodified. | broken: 40, 58 | held, in part | not checked | held | held, in part | held |
| G2 | Nothing escapes the checkpoint, and nothing differs from Linux in silence: what can't be held is refused by name. | broken: 20, 21, 30, 32, 36, 38, 54, 75 | broken: 20, 21, 30, 32, 36, 38, 54, 75 | held, in part | not checked | held, in part | held, in part |
| G3 | A server that can't be protected, or a machine that is no twin, is refused with the reason, and the primary serves on. | not checked | held | not checked | held | held | held |
| G4 | The server's files survive a failover, all its views of one agree, and none depends on what a disk still holds. | broken: 31, 33, 34 | broken: 31, 33, 34 | held, in part | not checked | held, in part | broken: 13 |
| G5 | The monotonic clock never goes back, and the time of day is the primary machine's, the same on both replicas. | held | held, in part | held, in part | held | held | held |
| G6 | Every limit is measured and has alerts, fails calls as Linux would, and can be raised on a running pair. | broken: 22 | broken: 22 | broken: 22 | not checked | not checked | held |
| G7 | Only touched memory counts, and what the server lets go of is given back on both machines. | broken: 22 | broken: 22 | broken: 22 | not checked | held | held |

## Operators

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| A1 | The README's steps give a protected pair, which survives a kill. | held | not checked | not checked | not checked | not checked | held, in part |
| A2 | `check` refuses timeouts that can't keep B4, and `init` overwrites nothing. | broken: 5, 50, 51 | broken: 5, 50, 51 | held, in part | held | held, in part | held, in part |
| A3 | `status`, `wait --protected`, `history` and the health checks follow each failover truly. | broken: 51, 74, 76 | broken: 51, 74 | held, in part | held | broken: 89, 114 | held, in part |
| A4 | Each alert fires when it should, and the runbook's steps recover from it without harm. | broken: 26, 57, 73 | broken: 57, 73 | held, in part | not checked | not checked | held, in part |
| A5 | No stuck log, capture, supervisor or HTTP client holds up a replica. | held | held, in part | held, in part | held | held | held |

## Security

| id | promise | `6b8b72c` | `b90e75a` | `adefc5d` | `2c098f5` | `2eee30f` | `73d70db` |
|---|---|---|---|---|---|---|---|
| S1 | Replicas speak only TLS 1.3, each checking the other, and etcd can be reached by TLS with credentials. | not checked | held | not checked | held | held | held |
| S2 | Payload reaches no log, status, capture, core dump or disk, and no other user can read the image. | broken: 60 | broken: 60 | held, in part | held | held | held |
| S3 | Changes need the admin socket, which only its owner may open. HTTP is read-only, and `init`'s keys are private. | not checked | held | not checked | held | held | held |
| S4 | Strangers on the link's port keep no backup out, and don't delay the main loop. | broken: 62 | broken: 62 | held | not checked | held | held |
| S5 | A forged ACK, RST or SYN moves no offset and ends no connection, and sources that Linux drops are dropped. | broken: 59 | broken: 59 | held, in part | held | held, in part | held, in part |
| S6 | A SYN flood, or clients that never read or vanish, cost bounded memory and hold up only themselves. | broken: 61 | broken: 61 | held, in part | held | held, in part | held, in part |
| S7 | The guest has no privileges, can't corrupt `abreast`, and dials only where `outbound.allow` says. | not checked | held, in part | not checked | held | held, in part | held, in part |
| S8 | Replication makes no TLS key or nonce come twice. | not checked | held, in part | not checked | held | held | held |
| S9 | Without `both_hear`, clients' requests reach only the primary's machine. | not checked | held | not checked | held | held | held |

## Sick machines, at `2c098f5`

The longest stall in seconds, when a machine was sick for 2 s and then died. It lost 2 to 50% of its frames each way, or stuttered in rhythms from 4 ms stopped in 6 to 150 in 300. In none of these did the sick machine put the other out.

| thousands/s, mode, timing | primary loses | backup loses | primary stutters | backup stutters | both alike (no bound promised) | gateway down, then a death |
|---|---|---|---|---|---|---|
| 5, lockstep, default | 0.84 | 1.14 | 0.32 | 0.13 | 0.89 | 1.59 |
| 5, lockstep, fast | 0.42 | 0.59 | 0.23 | 0.24 | 1.09 | 0.63 |
| 5, periodic, default | 1.71 | 1.18 | 0.55 | 0.19 | 4.26 | 1.64 |
| 5, periodic, fast | 0.66 | 0.44 | 0.25 | 0.08 | 0.88 | 1.49 |
| 60, lockstep, default | 1.75 | 1.11 | 0.51 | 0.24 | 3.36 | 1.56 |
| 60, lockstep, fast | 1.62 | 0.54 | 0.26 | 0.06 | 1.34 | 1.50 |
| 60, periodic, default | 1.63; **5.47** at 10% for 4 to 5 s | **2.15** (once in 3 at 10%) | 0.36 | 0.40 | 1.44 | 1.59 |
| 60, periodic, fast | 0.86 | 0.71 | 0.44 | 0.21 | 3.57 | 1.53 |

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### P1. A client gets no byte that the survivor doesn't hold

Output leaves only when both replicas have produced it, or the backup or a keeper holds a whole checkpoint that contains it. An acknowledgement counts as output.

**Limits.** What is compared is what clients see. The replicas may differ in ways that have not yet shown, and after a
failover the backup's version stands. So a secret drawn from the processor, and revealed so far only in part, may be
another one afterwards.

**Held by** [planted bugs that the load must catch](../tests/system/test_comparison.py);
[whole images compared under many kinds of traffic](../tests/system/test_images.py);
[every single fault](../tests/system/test_faults_single.py), each run ending with a proof that the survivor has every
approval code; the simulator, with `sim_catches_early_release`, `_ack_ahead_of_backup` and `_torn_checkpoint`; the
model's `released_output_survives`; [cases 2 to 6](../tests/prior_art/comparison_test.cc) and
[16 and 17](../tests/prior_art/pair_test.cc).

### P2. Each connection carries exactly what one server would send

In order, with no gap and no repeat, through any single failure and any number of them in turn.

**Limits.** TCP over IPv4, on connections that clients or the server open. A [UDP datagram](../docs/names.md#udp) leaves at most once, and may be lost. We send SACK blocks, but act on a client's only in a download of over 64 KiB. Otherwise loss
on the way to a client costs more time than it does with Linux. Only connections that clients open have timestamps, which guard against duplicates from before the numbers came round.
After a failure or a detour, the server's RSTs from up to 10 s before, 262,144 at most, are sent again three times, so a client may get one more than once.
A RST that the network loses while nothing is seen to fail is not repeated, as with any TCP.
A client's RST that dies with the primary is lost in the same way, unless both replicas hear: the server learns of it when it next writes or probes.
The server's monotonic clock and `getrandom` are the pair's, not the machine's. That clock never goes back, but jumps forward after an outage.
Its [time of day](../docs/guests.md#what-differs-from-linux) is that of the primary's machine, and steps when that does.

**Held by** [slow downloads across checkpoints and failovers](../tests/system/test_failover.py);
[the same far away, and with 1% loss](../tests/system/test_slow_paths.py); the simulator's
[clients](../tests/sim/client.h), with `sim_catches_stale_offset_*`; the model's `history_does_not_fork`;
[the tests of offsets](../tests/prior_art/offsets_test.cc); [the guest's TCP](../tests/guest/tcp_test.cc) and
[twins](../tests/guest/twins_test.cc); [gateways with links to an issuer](../tests/system/test_gateways.py);
[SACK](../src/protocol/lockstep/sack_test.cc); [timestamps](../src/protocol/lockstep/timestamp_echo_test.cc), which the audit also judges in its capture; [RSTs at a takeover](../src/protocol/roles/node_test.cc);
[clocks that are stepped](../tests/system/test_clock.py), also in the simulator, and [waits across a step](../tests/guest/clock_test.cc).

### P3. A single failure resets no connection, and stalls none for more than 2 s

A machine that crawls, stutters or loses frames counts as a failure too. [The measured stalls](../docs/performance.md#faults-and-changes) of a kill at the main load are under the bound, unless the network is tight.
In an outage of over 3 s nobody answers ARP, so a new dial can fail with "No route to host".

**It needs:**

- **The arbiter.** Losing etcd's leader during a takeover adds an election, so [keep its timeout short](../docs/configuration.md).
  If all of etcd is lost during the very swap that enrols a backup, the pair is silent until it is back.
- **A load that one replica can carry,** on its cores and its network, and under `max_frames_per_s` if that is set. The nearer the load is to that, the longer a backlog takes to drain.
  A pair keeps its backup through a surge, and so [answers less than a lone replica would](bugs/139-a-surge-of-requests-costs-the-backup.md).
  `verify = true` is too slow for the bound, and so is [comparing the whole image](../docs/internals/checkpoints.md#all-the-time).
- **A network that [suits the pair](../docs/deployment.md#3-the-network):** it follows gratuitous ARP, lets either machine send from the service's address,
  and passes ICMP if [an MTU is small](../docs/deployment.md#small-mtus). Paths that freeze, and hosts that take cores away, [break the bound](separate-machines.md#faults) with or without a backup. A queue that holds heartbeats for 600 ms, despite their priority, counts as a cut.

**Limits.**

- On a tight network, a backup that clients stop hearing [can stall them for about 2 s](bugs/67-a-mute-backup-stalled-a-tight-network.md). **Where a lone primary needs nearly all of its network, [the bound is missed](bugs/69-a-fault-just-after-a-resync-stalls-too-long.md).**
- A client backs off by its own rules if it loses several packets in a row. Unless [both replicas hear](../docs/deployment.md#hearing-on-both-machines), a client that dials during a failover waits for its own SYN to be repeated, which in Linux is after 1 s,
  and may then wait 3 s to repeat its first request, should a later fault take that. One that dials from the port of a connection which it has just reset waits for a second repeat too, unless it uses timestamps.
- A Linux client that has turned SACK off can [miscount its repeats](a-resend-echoes-no-timestamp.md) when the network both delays and loses packets, as with any server. A quarter of an hour later, a short outage then ends its connection.
- An outage is no single failure, and clients remember one. Clients that use TCP timestamps, as Linux does, [mostly get their short timers back](a-timer-that-remembers.md#still-open) as the outage ends.
  A failover soon afterwards may stall any other client for twice as long as the outage lasted.
- Being cut off from clients is noticed by [ARP probes](../docs/deployment.md#routers), so only as far as the first router. With no `service.gateway`,
  a primary steps down only if some neighbour has asked for the service and answers probes.
- A backup whose ARP passes while its other frames don't is noticed if the gateway answers pings. Otherwise it is noticed once a client misses something, provided that no client at all hears the backup, or that the client [answers pings](bugs/114-clients-that-only-the-backup-could-not-reach.md). A lost RST shows nothing.
  Clients then wait 0.6 to 1.1 s and for the backlog, or up to 6 s while the network is full. They wait again [each time that the backup's own way is tried](some-client-must-hear-the-backup.md). `protected` is false from the first time, and the second raises the alarm.
- A primary whose ARP passes while its IP doesn't is noticed only if the gateway answers pings. The replicas can tell whose card is losing IP on the link only then, or if that card passes some and the gateway forwards packets back.
- `protected` turns false 0.3 s after the backup loses the clients' network, and 1.3 s after either replica loses etcd (within 3 s in a fleet).
- A server that is stuck in the same way on both replicas is taken to be busy. So is one that deadlocks on both, unless [storage can undo that](../docs/storage.md#a-crash-of-the-server). A thread that waits for ever on the primary alone is [noticed](../docs/guests.md#threads) if it waits for a mutex, if nothing can wake the server, or if its twin answers a client. Otherwise it is [taken to be idle](bugs/06-a-deadlock-was-copied-over-the-healthy-twin.md).

**Held by** [every single fault, singly and in random order, in both modes](../tests/system/test_faults_single.py);
[etcd's leader lost during a takeover](../tests/system/test_arbiter.py);
[lost announcements](../tests/system/test_faults_silence.py); [NATs that forget](../tests/system/test_middleboxes.py); [routers that fail over, small MTUs, and backups that are cut off or mute](../tests/system/test_routers.py); [a failover after an outage, and the reverse](../tests/system/test_backoff.py);
[slow readers and shut windows 40 ms away](../tests/system/test_slow_paths.py); [the controller](../src/protocol/flow/controller_test.cc); [sick machines](../src/protocol/roles/triage_test.cc);
`./run bench soak tight-failover slow-primary`; the simulator; the model's `survivor_serves`;
[cases 13 to 15](../tests/prior_art/pair_test.cc).

### P4. A response is saved once its bytes leave

The server needs no commit call. Whatever a client has been told is still true after any single failure.

**Limits.** With storage, [P7](../docs/promises.md#p7-all-that-clients-were-told-outlasts-a-power-cut) applies too. Without storage, saved means in the memory of two machines. If both are lost before a third has a whole copy, so is the state, and the service
stays down until an operator runs `abreast create --discard-state`. A request that got no answer may or may not have
been applied; the answer follows on the same connection.

**Held by** the closing inquiries of every system test's load; [the tests of lost state](../tests/system/test_faults_silence.py);
the simulator; the model's `released_output_survives`.

### P5. Two sides never both release output

There is no split brain. One machine releases at a time: the backup, or a primary that has none.
A replica that can reach neither the other nor the arbiter falls silent. When the network heals, the same connections
carry on. A healthy pair needs no arbiter, unless `when_arbiter_lost = "pause"`, or a keeper has to stand in for a disk. A replica without a backup needs the arbiter and a second seat.

**Limits.**

- Silence begins when the last lease runs out. A lease from the other replica lasts 0.1 s and two round trips, or longer [after a pause](../docs/internals/failover.md#which-replica-is-sick), and 0.6 s at most. One from the arbiter lasts 0.75 s. Until then a
  replica may still send ARP, and bytes that any successor holds. New bytes never depend on a clock.
- At the end of a [detour](../docs/internals/architecture.md) the backup waits at most 0.6 s for the primary's frames to leave. After that both machines may send for a moment, though only the backup decides what.
- Clients give up in the end. How long a pause they bear is their own setting.
- Two seats put back a record that etcd has lost, and no client notices. A restarted seat helps with that only once it has heard both others. So if etcd has gone back while a machine is silent, a cold start takes `abreast restore-record --without-silent`,
  and a living replica beside a restarted keeper waits for that machine. One seat alone takes `--revive` and a confirmation: the state gets fresh entropy, and its connections are reset ([tests](../tests/system/test_revival.py)).
- An old state can serve only if one of its successor's two holders goes back in time, and the other can't be asked. [The README](../README.md#how-data-can-be-lost) says when.

**Held by** [captures with everything cut, and of an old primary that wakes](../tests/system/test_faults_silence.py);
[wipes and rollbacks](../tests/system/test_arbiter.py); [members that go astray, and operators' commands](../tests/system/test_old_states.py); the simulator, with `sim_catches_missing_fence`, `_both_release` and `_alone_before_lease_ends`; the model's
`only_one_side_decides`; [case 14](../tests/prior_art/pair_test.cc); [the arbiter session's tests](../src/protocol/seats/arbiter_session_test.cc).

### P6. A fault may cost time, but never a right answer

A node that comes back, with old state or none, catches up before it answers or can be promoted. So does [a warm spare](../docs/internals/checkpoints.md#a-warm-spare).

**Limits.** Those of P4, P5 and P7. After a second failure the service may stop for good, but it does not start again from
an old or empty state by itself. No time is promised for catching up. A resync is throttled while the network is full, and waits up to 4 s for that or a backlog to pass.
It takes only what the network can spare, so it [only trickles](bugs/68-a-resync-trickled-behind-its-primarys-queue.md) where a lone primary's load already fills that.
A pair that can't both [track its guest's writes](runs-while-the-primary-released.md#heavy-dirtying) and serve slows the server.
A pair whose machines are [short of processors](auditing-the-chain.md#the-failures) is mostly unprotected, since its backup is taken to be silent soon after each join. The fast profile makes that likelier.

**Held by** [every single fault, with its undoing](../tests/system/test_faults_single.py);
[a dropped backup, and a pair that lost both states](../tests/system/test_faults_silence.py);
[a stale backup after a rollback](../tests/system/test_arbiter.py); [a warm spare, and a stale one](../tests/system/test_warm_spare.py); the simulator, with
`sim_catches_join_recorded_early`, `sim_catches_version_before_lines` and `sim_catches_stale_spare_believed`; the model's `promoted_is_up_to_date` and `resync_makes_a_twin`.

### P7. All that clients were told outlasts a power cut

With [storage](../docs/storage.md), which `abreast init` turns on, an answer leaves only once two machines have synced the commit that gave it. After every machine has lost power, the service returns by itself, with its connections.

**Limits.** One of those two disks must come back with its data, and a disk must honour flushes. A seat can't tell that its own disk is old, so after a power cut the service [waits for the machines that would know](../docs/storage.md). A fleet has no storage.
With [the input log](../docs/storage.md#the-input-log), which is off by default, a server that can't repeat its last answers stays down until an operator gives those up.

**Held by** [power cuts under load, and disks that are slow, full, old, damaged or wiped](../tests/system/test_power_cuts.py), with a planted bug that skips a sync; [the audit](../docs/testing/audit.md)'s `power` trials.

### P8. No answer leaves that only one machine holds

Whatever befalls any one machine, in any number of steps, the other two have all that clients were told. Without a backup, [a keeper](../docs/internals/failover.md#keepers) holds each commit before its answers leave.
With two seats down, output pauses. `released_alone_bytes_total` is 0 unless an operator has given `abreast serve-alone`.

**Limits.** Both holders of an answer can be destroyed, or go back in time. And until a whole copy has been made again, the loss of a second machine can lose the state: the status is not `protected` meanwhile.

**Held by** [one machine that fails in two steps](../tests/system/test_keepers.py); the simulator, whose [check at each release](../tests/sim/holders.h) catches `keeper_not_awaited` and `gate_stands_open`; [the models](../spec/README.md) of keepers and seats; [the audit](../docs/testing/audit.md)'s `deaths` trials.

### In a switchover

P1 to P6 hold at every step of [a switchover](../docs/operating.md#switching-over), which does not use up the single failure: the record
names both replicas before it and after. With no failure, a switchover loses no TCP segment, provided that clients hear an announcement within a second. With `service.both_hear` it [can lose datagrams](../docs/names.md#udp).
A replica that is sent SIGTERM never takes the only state with it. A switchover that is refused, or given up before its pause, disturbs nobody.

**Limits.** If all of etcd is lost between the backup's last answer from it and the swap's, which is usually some milliseconds, clients wait
until etcd is back. A primary that has noticed such a loss begins no switchover until the record is repaired.
Once a replica has left, a keeper holds each commit until a backup joins. [An upgrade](../docs/upgrading.md) goes only from one release to the next.

**Held by** [twenty in a row, faults during one, and a rolling restart](../tests/system/test_switchover.py); [an upgrade](../tests/system/test_upgrade.py);
[each step's outcome](../src/protocol/roles/switchover_test.cc); the simulator; the model's `switchover` configurations, with
`overtaken_has_no_lease`; the audit's `planned` trials; `./run bench switchover`.

### In a fleet

Each pair keeps P1 to P6, with [these limits](../docs/fleet.md#limits). Besides:

| claim | held by |
|---|---|
| An empty place is filled without an operator, if any spare can fill it. Other pairs don't notice. | [ten pairs, and fifty](../tests/system/test_fleet.py); [simulated fleets](../src/protocol/fleet/simulated_fleet_test.cc) |
| A place has one claimant, and a spare one place. A claim whose holder dies, stalls or fails is taken over. | the same; [the agent's tests](../src/protocol/fleet/fleet_agent_test.cc) |
| A pair's replicas never share a `host`. | the same; [the primary's own refusal](../src/protocol/roles/node_test.cc) |

### For servers and operators

| claim | held by |
|---|---|
| Debian's own servers keep P1 to P6, unmodified, with [these limits](../docs/guests.md). | [Redis](../tests/system/test_redis.py), [memcached](../tests/system/test_memcached.py), [nginx](../tests/system/test_nginx.py), [gateways](../tests/system/test_gateways.py), [threads](../tests/system/test_threads.py) |
| A server that can't be protected is refused with the reason, and never runs half protected. | [the doctor](../tests/system/test_doctor.py), [bad input](../tests/system/test_bad_input.py) |
| A machine that is no twin, or that speaks another version, is refused, and the primary serves on. | the same; [processors](../tests/system/test_separate_machines.py), [versions](../src/protocol/roles/switchover_test.cc) |
| The promises hold on a routed network, and on separate machines. The clients' router is not replicated. | [an overlay](../tests/system/test_separate_machines.py); [runs by hand](separate-machines.md) |
| `check` refuses timeouts that can't keep P3. It knows nothing of the network's or etcd's own speed. | [commands](../tests/system/test_commands.py) |
| `init` overwrites nothing, and only their owner can read its keys. | the same |
| `create --discard-state` asks first. `create` and `restore-record` refuse while a replica that they would overwrite lives, [if it can be seen](../docs/operating.md#when-both-replicas-are-lost). | the same |
| `wait --protected`, `/protected` and `/readyz` follow a failover. The last two are up to 0.25 s old. | the same; [monitoring](../tests/system/test_monitoring.py) |
| Changes need the admin socket, which only its owner may open, or the right to write to etcd. HTTP is read-only, and its clients can't hold up the service. | [the socket](../src/daemon/admin/admin_socket_test.cc), [monitoring](../tests/system/test_monitoring.py) |
| `history` lasts as long as the service's state does, up to 128 events. | [switchovers](../tests/system/test_switchover.py) |
| A command is dropped if its asker has hung up by the time that it is read. | [the socket](../src/daemon/admin/admin_socket_test.cc) |
| `when_alone` and `when_arbiter_lost` pause when told to, and the same connections carry on afterwards. | [silence](../tests/system/test_faults_silence.py) |
| [Each path has one owner](../docs/guests.md#files). No disk's file shows in a volume, and the server changes none of the machine's. | [guest](../tests/guest/volumes_test.cc), [system](../tests/system/test_volumes.py) |
| [Other programs see the volumes](../docs/mount.md) as the server does. Their calls are applied once, and their results are never taken back. | [system](../tests/system/test_mount.py), [against Linux](../tests/system/test_mount_histories.py), [protocol](../src/protocol/roles/mount_test.cc) |
| No client gets half of each of [two unequal copies of a file](../docs/files.md#the-machines-files), unless another program writes over it in place. | [guest](../tests/guest/files_test.cc), [the doctor](../tests/system/test_doctor.py) |
| A large release is [paced](../docs/deployment.md#bursts), and P1 to P6 hold under `max_frames_per_s`. | [the port](../src/io/packet/packet_port_test.cc); the audit's `paced` trials |
| A resync doesn't overflow a queue on its way, and is throttled while clients' packets queue, yet ends. | [a slow link](../tests/system/test_separate_machines.py); the audit's `main-tight` and `lost-probes` trials, for its ending |
| Each alert fires when it should, and has a section in the runbook. | [promtool](../tests/alerts); [monitoring](../tests/system/test_monitoring.py) |
| The package's privileges are enough, and systemd is told of readiness and progress. | [package](../tests/system/test_package.py) |

Speed is no promise. It is [measured](../docs/performance.md), and no test holds it.

### Security

| claim | limits | held by |
|---|---|---|
| Replicas speak only TLS 1.3, each checking the other. | Any holder of a certificate from the authority may join, and sees everything. One whose key has leaked [can be revoked](../docs/operating.md#renewing-certificates-and-passwords), which ends its links. Clients' own traffic is as the server makes it. | [secrets](../tests/system/test_security_secrets.py) |
| Strangers on the link's port keep no backup out, and don't delay the main loop. | A peer is known by a pass that it makes from the authority's certificate, so keep that file from strangers. A chain of over six certificates or 16 KiB, or with a curve that is not named, is refused unread. A flood of connections may use one core, and one beyond that harms everyone. | [strangers](../tests/system/test_strangers.py), [the link](../src/io/link/link_broker_test.cc) |
| Clients' requests go only to the primary's machine. | With `service.both_hear` they are flooded: to every port of a flat network, or to each machine that an overlay's router names. See [who hears what](../docs/deployment.md#hearing-on-both-machines). | [hearing](../tests/system/test_both_hear.py) |
| etcd can be reached over TLS, with credentials. | Off unless configured. Whoever can write the record can stop the service, or make a second primary. | [arbiter](../tests/system/test_arbiter.py), [client](../src/io/etcd/etcd_test.cc) |
| The guest has no privileges, and can't corrupt `abreast` through its rings. | It is not a sandbox against an exploited server: that can do what its user can. **The server runs without address randomization,** since twins need the same addresses, so a flaw in it is easier to exploit. | [secrets](../tests/system/test_security_secrets.py), [fuzzers](../tests/fuzz) |
| Payload reaches no log, status, capture or core dump. | Run without swap. What the server itself logs is its own affair. | [secrets](../tests/system/test_security_secrets.py) |
| No other process of the guest's user can read the guest's memory. | It can still signal the guest, and so kill it. Give the guest a user of its own, as the package does. | [launch](../tests/guest/launch_test.cc) |
| With storage, the server's memory and files reach a disk only encrypted. | [Whoever has the key can read past requests](../docs/storage.md#card-data). | [power cuts](../tests/system/test_power_cuts.py) |
| Without storage, what the server writes to files reaches no disk. | But for standard output and error, and the logs in `guest.logs`. | [guest](../tests/guest/files_test.cc), [Redis](../tests/system/test_redis.py) |
| Replication makes no TLS key or nonce come twice. | Unless a stale state is revived, and the server has a generator that nothing can reseed: see [entropy](../docs/guests.md#tls-and-entropy). Where twins' answers differ, the timing shows at which byte. | [keys](../tests/system/test_nginx.py), [guest](../tests/guest/entropy_test.cc) |
| The guest dials, and sends UDP, only where `outbound.allow` says. | `abreast` checks that too, but only for packets whose next hop it has to find. | [guest](../tests/guest/dial_test.cc), [host](../src/protocol/egress/egress_test.cc) |
| A forged ACK, RST or SYN moves no offset and ends no connection. | As with any TCP, someone who knows the exact sequence number can reset it, or add to it. | [clients](../tests/system/test_security_clients.py), [guest](../tests/guest/hostile_test.cc) |
| No client can pass for the loopback, or for the service itself. | **The machine's firewall doesn't see clients' packets,** so [filter them on the way](../docs/deployment.md#3-the-network). Any other source can be forged by a neighbour, as on any Ethernet. | [ingress](../src/protocol/wire/ingress_test.cc) |
| A SYN flood, or a client that never reads, costs bounded memory. | 65,536 handshakes are kept, for a minute at most. A connection can hold [about 32 KiB beyond the shared pools](../docs/guests.md#tcps-limits-and-timers), which the machine must have room for. A flood beyond what the machine can receive harms everyone. | the same |
| No client can draw more repeats than [its budget](../docs/guests.md#tcps-limits-and-timers), nor any ahead of others' answers. | The budget is for each address. Timers' repeats are one segment each, and beyond six that a connection has not earned back they too have a budget for each address. | [guest](../tests/guest/hostile_test.cc), [comparator](../src/protocol/lockstep/comparator_test.cc) |
| No stuck log, capture or supervisor holds up a replica or its server. | Lines are dropped, and counted. The server still waits for files that it reads, and a spare for the server's program. | [logs](../tests/system/test_stuck_logs.py) |
| [Every limit](../docs/guests.md#limits) is measured, has alerts, and fails calls as Linux would. Those with a setting can be raised on a running pair. | A server may end itself when a call fails, and then does so on both machines. Before the machines' own memory runs out the backup leaves, and a server that grows further stands still. | [limits](../tests/system/test_limits.py), [alerts](../tests/alerts/alerts_test.yml) |
| Connections of vanished clients are reclaimed. | As on Linux: after 15 minutes if something is unacknowledged, and otherwise only by the server's own keepalive or timeout. | the same, [TCP](../tests/guest/tcp_test.cc) |

### The rules that keep them

[The architecture](../docs/internals/architecture.md) shows where the code keeps each.

1. **Streams are compared, not packets:** byte by byte at 64-bit positions, with SYN, FIN and RST as events. The agreed
   part leaves at once, but a write that fits one segment leaves whole. Payload is never masked, and what can't be compared is dropped.
   A hash that stands in for bytes has [a proven bound](gmac-for-page-hashes.md) against chosen input.
2. **An ACK is output.** No byte is acknowledged, and no window offered, beyond what both replicas hold.
   An offer is never taken back, though [scaling](../docs/guests.md#tcps-limits-and-timers) can round the edge that later segments show. Just after an outage, a new sender's first segments may carry an older ACK, which clients ignore.
3. **The backup knows a connection's offset before its SYN-ACK leaves.** No client's ACK sets one. An option that carries sequence numbers or time
   is translated, or not negotiated.
4. **Offsets belong to the checkpoint,** and last through any number of failovers. A full table refuses new connections
   and evicts no live one.
5. **A miscompare holds only its own connection,** and forces a checkpoint. Miscompares share checkpoints, which are spaced. So in a storm the pair
   behaves as a periodic one, and recovers by itself.
6. **A checkpoint has a cut** in the numbered input, and every message carries its epoch and checkpoint. Output from before the cut leaves once the backup has the checkpoint.
   Output from after it is compared only with the restored backup, or with a twin that has not differed and so needs no restoring.
7. **A checkpoint is atomic.** The backup is untouched until all of it has come, and never goes back from one that it
   has confirmed. Pages that only the backup wrote are put back too.
8. **Lag is not divergence,** and never causes a checkpoint. Each side says how much input it has consumed. What is held is bounded by backpressure, and heartbeats never
   queue behind bulk. A faulty backup that holds output up is dropped within a second. Load alone drops none: [the server is slowed](../docs/internals/overload.md).
9. **Output needs two of three seats:** both replicas' agreement, or one replica and a keeper that holds the commit. One machine releases at a time. A new epoch is the promise of two seats and
   one compare-and-swap, whose outcome is settled before anything more leaves. Safety rests on no clock, and not on the arbiter's memory.
10. **The record names processes, not machines,** so a restarted process has no claim but by what its disk holds. Only an operator makes a record, or lets a service that had state start empty.
    Without a lease a replica sends clients nothing, not even ARP. The primary keeps announcing the address.
11. **Recovery is not left to clients' timers.** Linux retries at 0.2, 0.6, 1.4 and 3 s. So on a quiet network a takeover from a silent primary begins after 190 ms, unless the backup has reason to doubt itself (rule 13).
    It would be sooner, but [a pause of 160 ms must cost no copy](a-hiccup-costs-no-copy.md). Under a light load the survivor serves after about 0.2 s,
    and at once sends again all that is unacknowledged. Telling that a guest is stuck, or that a primary can't reach its clients, takes about 300 ms.
    A request that died with the primary does wait for its client to repeat it, unless [both replicas hear](../docs/deployment.md#hearing-on-both-machines).
12. **A backup joins in order:** it resyncs, the primary stops releasing alone, there is a cut, it confirms, it checks its files, and
    only then does it enter the record. It loses that place with its guest.
13. **The sick machine is the one that goes.** A primary whose guest hangs, crawls or dies, whose machine stutters or loses frames, or that can't reach clients,
    may neither checkpoint nor go alone while its backup is well, and yields to it.
    In either role, only a replica that is [provably well](../docs/internals/failover.md#which-replica-is-sick) puts the other out at once. Any other first waits for up to 600 ms, or for as long as its guest stands still.
    A thread that computes without end, where its twin does not, is [such a hang](../docs/guests.md#threads). `protected` means that a takeover would work now.
14. **Nothing escapes the checkpoint, and nothing differs from Linux in silence.** A side effect that the image could not hold, or a call that can't behave as on Linux,
    is refused with a message that names it.
15. **A full network or a busy guest is given no more work.** Repeats and resyncs take only what answers leave, so once its cause has passed, a backlog drains
    as fast as the spare capacity allows. [One controller](../docs/internals/overload.md) sees to that.
16. **Abreast never ends both replicas:** not for a client, a stray signal, a stuck log or a limit of its own. [Each limit](../docs/guests.md#limits) is measured and has an alert,
    and once reached fails calls as Linux would.
17. **An older state never comes back by itself.** A replica serves again only if it provably has the last state that any client saw. Any other takes an operator's
    confirmation, fresh entropy, and a reset of its connections.
18. **No command destroys a living state by mistake.** A command that writes the record afresh first [asks the machines, the service's address and etcd's members](../docs/operating.md#when-both-replicas-are-lost), and refuses if a replica lives. It names those that are silent.
19. **Upkeep needs no restart,** since the last replica can't have one. [Certificates and passwords](../docs/operating.md#renewing-certificates-and-passwords) are taken up while a replica runs, and so is a replaced interface.
20. **A wrong verdict costs time, and never data.** No timer, probe or count opens the gate.
21. **No copy is given up before a newer one is safe.** A replica that is put out keeps its state, and may serve again, until the record says that output may have left without it. A disk's state is replaced only by one that is whole.
22. **Load alone never costs a copy.** If the server or its clients outrun what the pair can protect, they are slowed, and the status says why.
    A link or a machine that has become slower is a failure, and P3 holds for it.
23. **Each path has one owner.** A file is the machine's, and the server only reads it. Or it is [the service's](../docs/guests.md#files), and the server and all other programs see the same one.
24. **Change needs no outage.** [The server](../docs/operating.md#deploying-a-new-build) and [Abreast itself](../docs/upgrading.md) are replaced while clients stay connected, provided that the server hands its sockets over. Whatever crosses the link, reaches a disk or outlives a deploy [has a version](../docs/internals/compatibility.md).
25. **Only an operator lets one machine answer alone,** by `abreast serve-alone`, and only until a second machine is back.
26. **A copy ends only on proof:** its guest is dead, its successor or its own disk has the state, or an operator has said so. A timeout, or a search that found nothing, is no proof.
    [A guard](../docs/internals/checkpoints.md) that is in doubt takes over or holds output, and never overwrites the twin.
