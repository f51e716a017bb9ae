# A check of the promises at `af10064e`, 9 January 2027

A tester who had not written the code ran the unchanged programs in labs, with a server, clients and a judge of their own. Each answer extends one chain, which the server keeps in systemd's store, and copies to a volume, to datagrams and to a connection that it has opened.
Programs on every machine read, appended to and locked that volume. The judge demanded one history with no gap or repeat, in real-time order, on which all of those agree. It caught an answer that was removed from a record, and one that was doubled.

The main record has 569,000 answers and 487 episodes. In most, a fault raced with a deploy, a failing deploy, a signal, a switchover, a new limit, a forced checkpoint or a crash of the server.
**It showed no wrong answer, no loss and no reset of an innocent client.** Smaller experiments took the rows that [the last check](a-check-of-the-promises-at-bcbca326.md) had left, and found bug 900. The 29 older cases that were run again all held.

Two complaints were the harness's own. One routed run had no `outbound.gateway`, and was thrown out. With that setting it held. In another, one dial failed because the harness had emptied the clients' ARP table during an outage.

**This check was small:** three crowded processors, about 12 connections and 300 requests a second. "Held" means only that no run broke the row. The [open bugs](../docs/known-issues.md) were not provoked again, and the rows that they break stay broken.

| id | verdict |
|---|---|
| B1 | held: the whole record, with about 3% of answers differing between the twins in most runs |
| B2 | held: pipelined requests, half-closes and slow downloads of 12 kB, across faults and deploys |
| B3 | held: no connection ended, idle and half-closed ones included |
| B4 | held, at small size only: 13 kinds of single fault beside a spare stalled clients for at most 1.04 s. Stalls in the runs with slow readers were not judged |
| B5 | held: as B1, with survivors killed in turn |
| B6 | held: nothing was answered during a cut of everything, and the connections went on |
| B7 | held: cuts of the link, one way, inbound and of either machine, and paused primaries that woke. No number came twice. Senders were not told apart in a capture |
| B8 | not checked |
| B9 | held: equal answers counted no miscompare and no forced checkpoint. 30 that differed counted 44 miscompares |
| B10 | held, at small size only: every answer differed, through six faults |
| B11 | not checked |
| B12 | held, at small size only: after four failovers and drops among dials, both tables ended at 0 |
| B13 | not checked |
| B14 | held: all faults of the record |
| B15 | held: restarts on empty and old disks, and power cuts around a join |
| B16 | held, in part: case `forgetful-etcd-member`. Its limit was not provoked again, and stands |
| B17 | held: kills of a lone survivor and of all machines, with storage |
| T1 | held, in part: no request was lost or doubled. Windows were not looked at |
| T2 | held: none of 1,792 captured segments ended inside an answer, while a quarter of the answers differed |
| T3 | not checked |
| T4 | held: with `--verify` no image differed, in lockstep and periodic mode. Case `hash-collision` |
| T5 | held, in part: a paused or slow backup held output for under 0.7 s |
| T6 | held: a table of 64 took no further client, and all that it had were served after a failover |
| T7 | held: the stream of a connection that the server had opened was exact through faults and deploys. Case `dead-issuer` |
| T8 | held: cases `path-mtu`, `router-failover` and `greeting-never-comes` |
| F1 | held, in part: each fault came while `protected`, and was survived. Cases `blind-backup` and `undialable-backup` |
| F2 | held, in part: paused guests and cuts from clients. A crawling primary stayed under this light load (147) |
| F3 | held: three takeovers, of 133 to 143 ms |
| F4 | held, in part: a healthy pair served with all of etcd killed |
| F5 | held: one kill of etcd's leader with the primary, 1.04 s |
| F6 | held: with all cut, a capture of 3 s had no frame from the service's address, though clients asked by ARP |
| F7 | held: no answer after a kill of either replica, or of etcd, and all went on afterwards |
| F8 | held: protected again after every fault |
| F9 | not checked |
| F10 | held: switchovers that raced with faults. Lost packets were not counted |
| F11 | held: SIGTERM to either replica, and to a lone primary. Case `ctrl-c-ends-last-replica` |
| O1 | held: 22 episodes with `--both-hear --routed` |
| O2 | held: 14 episodes on crowded cores |
| O3 | held, in part: primaries killed in turn beside a spare, with a small image |
| O4 | held: 28 episodes on two cores, two of them faults of one core. The server had one thread |
| O5 | held, in part: right answers with `--routed`, and with `--link-rtt 10 --client-rtt 40` |
| O6 | held, in part: right answers in 15 periodic episodes. A pace was set in another run, but never reached |
| O7 | not checked |
| R1 | held: with both disks wiped the service stayed down |
| R2 | held, in part: a wiped etcd made no primary. No rollback was tried |
| R3 | held: each `restore` reset the old connection, and two of one archive gave different entropy |
| R4 | held: `restore` beside the living was refused. Cases `create-beside-the-living` and `stray-etcd-member` |
| R5 | held, in part: cases `hangup-hosts`, `stuck-log` and `ctrl-c-ends-last-replica` |
| R6 | held, in part: a spoilt certificate left the old one in use, with advice. Case `expired-certificate` |
| G1 | held, in part: counters in Redis and memcached were exact through four faults each. No nginx or HAProxy |
| G2 | held, in part: of 26 rare calls, each that differed from `--mode kernel` was counted as refused |
| G3 | held, in part: a machine with another `service.mss` was refused with the reason, and the primary served on |
| G4 | held: a file was part of every answer. Mapped, linked and renamed files were the same after deploys and power cuts |
| G5 | held: the monotonic clock never went back, and the time of day was within 0.25 s of the exchange |
| G6 | held, in part: `files_mib` gave `ENOSPC` and advice, and was raised on the running pair |
| G7 | held: 2 GiB untouched took nothing, and 100 MiB that were freed left both images |
| A1 | not checked |
| A2 | held, in part: `check` refused three sets of long timeouts |
| A3 | held, in part: the status named the roles after each fault. `wait` and the health checks were not compared |
| A4 | not checked |
| A5 | held, in part: case `stuck-log`, and 60 silent HTTP clients |
| S1 | held, in part: the link's port refused TLS 1.2, and a client with no certificate |
| S2 | held, in part: no request's text was in logs, captures, a store or an archive |
| S3 | held, in part: the admin socket has mode 0600, and POST and PUT gave 405 |
| S4 | held: 120 silent dials delayed nobody. Case `link-squatters` |
| S5 | held, in part: a connection outlived 400 blind RSTs, SYNs and ACKs, and then a failover. Case `stranger-as-localhost` |
| S6 | held, in part: case `hogs-slow-everyone` |
| S7 | held, in part: the guest has no capability, and could not dial outside `outbound.allow` |
| S8 | held, in part: entropy differed after restores, deploys and a restart. No TLS was used |
| S9 | not checked |
| N1 | held: nobody released alone in 13 single faults, nor in 51 episodes without storage |
| N2 | held: dozens of power cuts |
| N3 | held: 41 requests that crashed the server, 38 of them with a further fault |
| N4 | not checked |
| N5 | held: mounts on every machine read only what stayed in the one history |
| N6 | held, in part: deploys and signals that raced with faults. No rolling upgrade |
| D1 | held: power cuts with either disk wiped |
| D2 | held, in part: old, empty and damaged disks, but no foreign one. Case `old-log-disk-serves` |
| D3 | held: a disk did not serve while its partner was silent |
| D4 | held, in part: a slow disk was struck. Case `failed-sync-is-built-upon`. None was full |
| D5 | held, in part: four power cuts around a join |
| D6 | held, in part: with a wrong key file the machine said so and ended, and its store was unchanged |
| D7 | held: from `checkpoint` to `log`, to `none` and back under load, with two power cuts. The key was not changed |
| D8 | held, in part: one look after churn, 325 MiB for an image of 64 |
| D9 | held: after a power cut and a wipe of etcd, `restore-record` lost nothing |
| D10 | held, at small size only: protected again within about 5 s. Clients that had backed off waited for their own timers (84), once for 31 s across two power cuts |
| D11 | held: 83 episodes with the input log, with answers from `RDRAND` |
| D12 | not checked |
| D13 | held: not protected beside a slow disk, and protected 3 s after `heal` |
| D14 | held: the stale machine waited for the lone one's disk, and nothing was lost |
| C1 | held: `stop all` under load, and the same connections went on |
| C2 | held, in part: archives saved under load had all earlier answers. No `save` was cut short |
| C3 | held: on a spare, on replicas, and with every disk and etcd wiped |
| C4 | held: a cut archive, a flipped bit, no confirmation and a living replica were each refused, and nothing changed |
| C5 | held, in part: after `abreast restart` and a power cut the ledger had its full length, and another restart kept mapped files. `guest.restart` was not tried |
| C6 | held: as N3. Only the guilty connection was reset |
| C7 | broken: 900. A failover lifts the bar, and each machine counts crashes by itself |
| C8 | held: both were refused, and the status named the risk. `init` was not run |
| C9 | held: `save` worked after `stop`, and was refused on a spare |
| C10 | held: refused on both machines, also with `--yes` |
| V1 | held: later changes to the disk's folder did not show, even after a power cut |
| V2 | held: seven calls gave `EROFS`, and a path that both had made gave `ESTALE` |
| V3 | held: each read through a mount had all earlier answers, and no confirmed append was lost |
| V4 | held: no append came twice. In 58 episodes only a machine that was killed, cut or paused lost open files |
| V5 | held: the server and all mounts raised one counter under a lock, and no value came twice. The 1 s was not timed |
| V6 | held, in part: two users were held to modes, owners and the sticky bit |
| V7 | held, in part: with all cut, a call gave `EIO` after 5 s, and worked after `heal` |
| V8 | held: 300 jobs were moved in across eight changes of role, and the server was told of each once |
| V9 | held: a primary that lost a file yielded, and as a backup was not `protected` |
| V10 | held, in part: owners, modes, times, links and holes were kept |
| V11 | held: racing writes of 252 KiB were never torn, and appends were whole |
| V12 | held, in part: case `replaced-file` |
| E1 | held: deploys under load. Memfds that were mapped in 12 ways, and sockets' options, were the same afterwards |
| E2 | held: a lossy deploy asked first, and kept the files |
| E3 | held: builds that wrote and then exited or hung left no trace, also beside faults |
| E4 | held: no old build answered again, also with disks wiped and the build's file removed |
| E5 | held, in part: small deploys without a fault took 0.13 to 0.17 s, and a lossy one of Python with 20 MiB of files 0.59 s, on crowded cores |
| E6 | held: each id came once, across faults, power cuts and deploys. An unhandled signal was refused. Case `reload-ends-java` |
| E7 | not checked |
| E8 | held, in part: `check --join` agreed under load, or said that it could not tell |
| E9 | held: a store and an archive of `94e9f9b8`, with a deployed build, ran on |
| E10 | not checked |
| E11 | not checked |
| E12 | held: signals and limits that raced with faults were there whenever the command had succeeded |
| E13 | held: a replaced program changed nothing through a power cut, and the status named it |
| U1 | held: cases `probe-meets-forgetful-nat` and `redial-through-nat` |
| U2 | held, in part: case `thin-line-collapses` |
| U3 | held, in part: cases `mtu-lowered` and `firewall-forgets-the-link` |
| U4 | held: an open query was repeated 0.2 s after a kill, and resolved |
| U5 | held: no datagram came or left twice, and none told of a state that was undone |
| U6 | held: a peer that is not allowed was neither reached nor heard, and the machine's loopback was out of reach |
| U7 | held: sizes of up to 65,495 bytes were echoed whole |
| M1 | held, in part: 17 episodes with `patch_stores` and `--verify`. Whether a store got patched was not looked at |
| M2 | not checked |
| M3 | not checked: the twin never rested |
| M4 | not checked |
| M5 | not checked |
| M6 | held, in part: the doctor named a `fork` due in 50 minutes |
| M7 | held: `not_accepting` came and went |
| M8 | not checked |
| M9 | not checked |
| M10 | held, in part: a newcomer that hid AVX2 was refused with the reason |
| M11 | held: `unlike_settings`, and the primary's `when_alone` applied |
| M12 | held: 7,648 bytes were received from a lone primary, and 7,648 counted |
