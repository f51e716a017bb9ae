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
