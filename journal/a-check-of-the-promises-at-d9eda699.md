# A check of the promises at `d9eda699`, 9 January 2027

This is outside testing: a tester who had not written the code ran the unchanged programs in labs. **The verdicts are model-labelled.** The server, clients and judge were those of [the last check](a-check-of-the-promises-at-d448d301.md): one chain of answers, copied to a volume, to datagrams and to a connection that the server has opened. The judge caught an answer that was removed from a record, one that was doubled and one that was altered.

The main record has over 400,000 answers and 75,000 datagrams. It spans single faults, faults that raced with an operator's command or a crash of the server, and bursts of two to four faults. **It showed no wrong answer, no loss and no reset of an innocent client.** Two things are new:

- A second judge read over 250,000 TCP frames at the machines' ports of the switch. No repeated byte differed, no FIN moved, and no window went back by a unit of its scale. No two machines took turns within 20 ms to send new bytes. This judge was not tried on planted faults.
- `abreast-load`, which checks its own answers, held 40,000 connections through kills, a pause and a power cut.

Two bugs were found:

| bug | what showed |
|---|---|
| 1080 | `abreast restart` of a server that dials before it listens, and a kill of the primary or a power cut in between. None of 20 waiting clients was reset, in 3 of 3 runs. With no fault all were. |
| 1081 | With two cores, an overload by requests like the sale load's kept clients waiting for 11 s, and the note was empty in 18 of 19 samples. |

Two leads on N4 could not be told from crowding. An overload of two cores by costly requests caused takeovers in 3 of 3 runs, but on four processors, where the manual asks for six. And churn beyond the link cost the backup in two runs beside other labs, but not in one that ran alone.

Some complaints were the harness's own. Its first stalls included the sleep of its slow readers. It once failed to boot a machine that had been stopped, and once tried to wipe one that was not yet off, which cut short a restore on renamed machines. One dial came before a restarted server listened.

**This check was small:** four processors of a busy host, and mostly a dozen connections. B8 and M9 were scaled down, since neither load fits. Stalls were judged only where one lab ran alone. "Held" means only that no run broke the row. The rows that the [open bugs](../docs/known-issues.md) break stay broken.

| id | verdict |
|---|---|
| B1 | held: the whole record, with about 3% of answers differing between the twins in most runs |
| B2 | held: pipelined requests, half-closes, slow readers and transfers of up to 2 MB, across faults and deploys |
| B3 | held: no connection ended, idle and half-closed ones included, nor any of 40,000 |
| B4 | broken: 604, in somebody else's runs of the main load. Of seven single faults one stalled clients for 2.63 s, while the host took 6% of the processor, and the rest for 0.63 to 1.29 s. Here a dozen clients waited at most 0.92 s, and 40,000 at 10,000 requests/s 0.45 s. A pause soon after a power cut, beside other labs, stalled redialling clients for 12 s |
| B5 | held: as B1, with survivors killed in turn |
| B6 | held: nothing was answered during a cut of everything, and the connections went on |
| B7 | held: cuts of the link, one way, inbound and of either machine, and paused primaries that woke. No number came twice, and no two senders took turns |
| B8 | held, scaled down. 40,000 connections at 10,000 requests/s, with an image of 329 MiB, stayed protected and waited at most 49 ms. At 60,000 requests/s the four processors were full: the pair kept its epoch and every answer was right, but clients waited up to 25 s. In somebody else's seven runs at full size, the longest wait before the fault was 0.02 to 0.30 s, and every answer was right. Those were calm for only about 10 s each |
| B9 | held: equal answers counted no miscompare and no forced checkpoint. 30 that differed counted 38 miscompares |
| B10 | held, at small size only: about 90% of 12,000 answers a second differed, through four faults |
| B11 | held, at small size only: with 10 ms on the link, ten pauses of the backup's guest and a surge to 2.5 times the load kept the epoch. With a slow backup too, nobody waited over 0.34 s |
| B12 | held, at small size only: after 34,566 redials and seven faults or commands, both tables ended at 0 on every machine |
| B13 | held, at small size only: an image of 1.1 GiB that wrote more than its link carried timed nobody out. Clients waited up to 7 s, and 21 s beside other labs |
| B14 | held: all faults of the record, overlapping ones included |
| B15 | held: restarts on empty and old disks, and power cuts around a join |
| B16 | held, in part: case `forgetful-etcd-member`. Its limit stands |
| B17 | held: kills of a lone survivor and of all machines, with storage. The script of bug 980 now keeps every append |
| T1 | held: no byte was lost or doubled, also with 1% loss, and no window went back. The ACKs that were looked at went back only by the two bytes of a question (217) |
| T2 | held: none of 1,657 captured segments ended inside an answer, while a quarter of the answers differed |
| T3 | held, in part: two answers that differed waited 27 and 29 ms, and another connection was answered meanwhile in under 8 |
| T4 | held: with `--verify` no image differed. Case `hash-collision` |
| T5 | held, in part: a paused or slow backup held output for under 0.4 s |
| T6 | held: a table of 64 took no further client, and all that it had were served after a failover |
| T7 | held: each of a relay's 1,203 connections reached its peer once, whole, through five faults. Case `dead-issuer`. Case `dial-time-wait` was given up after seven minutes beside other labs |
| T8 | held: cases `path-mtu`, `router-failover` and `greeting-never-comes` |
| F1 | held, in part: each single fault came while `protected`, and was survived. Case `blind-backup` |
| F2 | held, in part: paused guests, cuts from clients and case `deadlocked-primary` |
| F3 | broken: 983, whose times rule 11 now states. Takeovers from a silent primary took 196 to 217 ms, and 236 to 251 beside a warm spare |
| F4 | held, in part: a healthy pair served with all of etcd killed |
| F5 | held: etcd's leader was killed with the primary, and clients waited 0.92 s |
| F6 | held: with all cut, a capture of 3 s had no frame from the service's address |
| F7 | held: no answer after a kill of either replica, or of etcd, and all went on afterwards |
| F8 | held: protected again after every fault, once the machine was running |
| F9 | not checked: backlogs drained, but none was timed against a server with no backup |
| F10 | held: switchovers that raced with faults. In ten without a fault no client's timer ran out, and one segment was sent again, as a probe |
| F11 | held: SIGTERM to both replicas, 0 to 1 s apart, with storage and without. One always stayed, and nothing was lost |
| O1 | held: seven episodes with `--both-hear --routed` |
| O2 | held: the same seven, with `--timing fast` on crowded cores |
| O3 | held, in part: primaries killed in turn beside a spare, with a small image |
| O4 | held: two cores, with a kill and a pause of one, and two racing threads through four other faults |
| O5 | held, in part: right answers with `--routed`, with `--link-rtt 10`, and with `--link-rtt 2 --client-rtt 40` |
| O6 | held, in part: right answers in four periodic episodes with a pace set, which the load did not reach |
| O7 | held: two pairs and a spare, through five faults. Each place was filled, and the other pair kept its epoch |
| R1 | held: with both disks wiped the service stayed down |
| R2 | held, in part: a wiped etcd made no primary, and a pair repaired a rollback and then survived a kill |
| R3 | held: each `restore` reset the old connection, and two of one archive gave different entropy |
| R4 | held, in part: `restore` and `create` beside the living were refused |
| R5 | held, in part: cases `hangup-hosts` and `stuck-log` |
| R6 | held, in part: a spoilt certificate left the old one in use, with advice |
| G1 | held: Redis, memcached, nginx with TLS and HAProxy each went through four to six faults, a power cut among them, with every count exact |
| G2 | held, in part: of 26 rare calls, each that differed from `--mode kernel` was counted as refused. 1,255 random calls on sockets differed only by a refusal of `TCP_INFO` |
| G3 | held, in part: a machine with another `service.mss` was refused with the reason, and the primary served on |
| G4 | held: a file was part of every answer. Mapped, linked and renamed files were the same after deploys and power cuts |
| G5 | held: the monotonic clock never went back, and the time of day was within 0.25 s of the exchange |
| G6 | held, in part: `files_mib` gave `ENOSPC` and advice, and was raised on the running pair |
| G7 | held: 2 GiB untouched took nothing, and 100 MiB came back on both machines |
| A1 | held, in part: the README's `init`, `create`, `check`, `wait`, load and kill, in a lab's machines, with no package or systemd |
| A2 | held, in part: `check` refused four long timeouts |
| A3 | held, in part: the status named the roles after each fault. The health checks were not followed |
| A4 | not checked: there was no time to run Prometheus |
| A5 | held, in part: case `stuck-log`, and 60 silent HTTP clients |
| S1 | held, in part: the link's port refused TLS 1.2 |
| S2 | held, in part: no request's text was in logs, captures, a store or an archive |
| S3 | held, in part: the admin socket has mode 0600, and POST and PUT gave 405 |
| S4 | held, in part: 120 silent dials delayed nobody |
| S5 | held, in part: a connection outlived 400 blind RSTs, SYNs and ACKs, and then a failover. Case `stranger-as-localhost` |
| S6 | held, in part: case `hogs-slow-everyone` |
| S7 | held, in part: the guest has no capability, and could not dial outside `outbound.allow` |
| S8 | held, in part: in 151 handshakes with nginx, across failovers and power cuts, no server's random or key share came twice |
| S9 | held: a capture on the primary's machine showed all of 50 marked requests in the clear, and one on the backup's none |
| N1 | held: nobody released alone in 12 single faults beside a warm spare. Machines did after power cuts |
| N2 | held: dozens of power cuts, one with 40,000 connections |
| N3 | held: requests that crashed the server, with further faults and without |
| N4 | held, in part: with one core, neither overloads nor churn beyond the link changed the epoch of a lab that ran alone. See the two leads above |
| N5 | held: mounts on every machine read only what stayed in the one history. The scripts of bugs 980 and 981 now pass |
| N6 | held, in part: deploys and signals that raced with faults, and E7 |
| D1 | held: power cuts and kills with a disk wiped or old |
| D2 | held: old, empty and damaged disks, and another service's under the same key. Case `save-of-an-old-disk` |
| D3 | held: a disk did not serve while its partner was silent |
| D4 | held: slow, failing and full disks were struck. With both full no answer left, and a power cut afterwards lost nothing |
| D5 | held, in part: four power cuts around a join |
| D6 | held, in part: with a wrong key file the machine said so and ended, and its store was unchanged |
| D7 | held: from `checkpoint` to `log`, to `none` and back, and to a new key, under load and with power cuts |
| D8 | held, in part: one look after churn, 297 MiB for an image of 66 |
| D9 | held: after a power cut and a wipe of etcd, `restore-record` lost nothing |
| D10 | held, at small size only: protected again within 9 s, wherever that was timed |
| D11 | held: nine episodes with the input log, with datagrams and answers from `RDRAND` |
| D12 | held: a replay that could not match was not served in 20 s, and the status said why. Once it could, the answer was the one that had been given |
| D13 | held: not protected beside a slow disk, and protected 2.4 s after `heal` |
| D14 | held: the stale machine waited for the lone one's disk, and nothing was lost |
| C1 | held: after `stop all` and a start, the same connection went on |
| C2 | held, in part: an archive saved under load had all earlier answers. A `save` that was killed left no archive |
| C3 | held, in part: on each of three machines, but not on new ones |
| C4 | held: a cut archive, a flipped bit, no confirmation and a living replica were each refused, and nothing changed |
| C5 | held for files, also with a kill or a power cut just afterwards. The resets that a restart owes can be lost: 1080 |
| C6 | held: as N3. Only the guilty connection was reset |
| C7 | held through a failover. Broken by a power cut, which lifts the bar, as [bug 900's entry](bugs/900-a-failover-lifted-the-bar.md) says |
| C8 | held: both were refused, and the status named the risk. `init` was not run without storage |
| C9 | held: `save` worked after `stop`. Case `save-of-an-old-disk` |
| C10 | held: refused on both machines, also with `--yes` |
| V1 | held: later changes to the disk's folder did not show, even after a power cut |
| V2 | held: seven calls gave `EROFS`, and a path that both had made gave `ESTALE` |
| V3 | held: each read through a mount had all earlier answers, and no confirmed append was lost |
| V4 | held, in part: no append came twice, and a mount kept renaming through six changes of role |
| V5 | held: the server and all mounts raised one counter under a lock, and no value came twice. A paused or cut holder's lock went in 0.48 s, and its file then gave `EIO` |
| V6 | held, in part: two users were refused what the modes forbid |
| V7 | held, in part: with all cut, calls gave `EIO` after 5.0 s, and worked after `heal` |
| V8 | held: the server was told once of each of 54 jobs, across six changes of role |
| V9 | held: a primary that lost a file yielded, and as a backup was not `protected` |
| V10 | held, in part: owners, modes, times, links and holes were kept |
| V11 | held, in part: appends were whole, and racing writes of 252 KiB were never torn. Case `gathered-append-is-torn`. `io_uring` and AIO were not tried (672, 980) |
| V12 | held, in part: case `replaced-file` |
| E1 | held: deploys under load, with connections that were full, half closed or dialled. Stored memfds now keep their inode numbers |
| E2 | held: a lossy deploy asked first, and kept the files |
| E3 | held: builds that wrote to files or sockets and then exited or hung left no trace, and freed no lock |
| E4 | held: no old build answered again, also with disks wiped |
| E5 | held, in part: five small deploys without a fault stalled clients for at most 0.08 s. No upgrade was timed |
| E6 | held: each id came once, across faults, power cuts and deploys. An unhandled signal was refused |
| E7 | held, in part: three machines went forward, back and forward again under load, and then took a deploy. There is no next release, so the files differed only by appended bytes |
| E8 | held, in part: `check --join` agreed under load |
| E9 | held: a store and an archive of `94e9f9b8`, with a deployed build, ran on |
| E10 | held: with a store marked as version 2, the machine said so and ended, and the files were unchanged |
| E11 | held, in part: the Redis and memcached examples of `9392a07` ran without storage, and survived a kill |
| E12 | held: signals and limits that raced with faults were there whenever the command had succeeded |
| E13 | held: a replaced program changed nothing through a power cut, and the status named it |
| U1 | held, in part: case `probe-meets-forgetful-nat`, and the redials of B12 |
| U2 | held, in part: uploads and downloads that filled their buffers were exact across kills. Sizes and timers were not compared with the tables |
| U3 | held, in part: case `mtu-lowered` |
| U4 | held: an open query was repeated 0.26 s after a kill, and resolved |
| U5 | held: no datagram came or left twice, and none told of a state that was undone |
| U6 | held: a peer that is not allowed was neither reached nor heard, and the machine's loopback was out of reach |
| U7 | held: sizes of up to 65,495 bytes were echoed whole |
| M1 | held, in part: four episodes with `patch_stores` and `--verify`. Whether a store got patched was not looked at |
| M2 | not checked: there was no time |
| M3 | not checked: the twin did not rest in either of two storms |
| M4 | not checked: it needs a machine whose memory can be used up |
| M5 | broken: 1081. With one core the note now comes, and the pair did serve on |
| M6 | held, in part: the doctor named a `fork` due in 50 minutes |
| M7 | held: `not_accepting` came and went |
| M8 | held, in part: each of the three gateways went through five faults, with no reset, and its issuer saw each payment once. Node and PgBouncer waited at most 0.54 s for a single fault. Java waited up to 5.9 s beside other labs, which was not judged |
| M9 | not checked at its size, and a known miss. An eighth of it, on two cores with 342 MiB, overloaded the four processors: p99 was 29 s. Every answer was right, through a kill of the primary |
| M10 | held, in part: a newcomer that hid AVX2 was refused with the reason |
| M11 | held: `unlike_settings`, and the primary's `when_alone` applied |
| M12 | held: 7,630 bytes were received from a lone primary, and 7,630 counted |
