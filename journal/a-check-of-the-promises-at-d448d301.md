# A check of the promises at `d448d301`, 9 January 2027

This is outside testing: a tester who had not written the code ran the unchanged programs in labs. **The verdicts are model-labelled.** The server, clients and judge were those of [the last check](a-check-of-the-promises-at-af10064e.md): one chain of answers, copied to a volume, to datagrams and to a connection that the server has opened. The judge again caught an answer that was removed from a record, and one that was doubled.

The main record has 225,000 answers and 111 episodes. In most, a fault raced with an operator's command or a crash of the server. **It showed no wrong answer, no loss and no reset of an innocent client.** Three new judges ran beside it:

- Both ends of a relay checked every byte and each end of stream, in 3,833 dialled connections across 26 faults.
- 303 connections carried 256 MiB, with full buffers and half-closes, across deploys, kills and power cuts.
- About 11,500 random calls on a volume, by the server and three mounts, and 8,000 on sockets, were compared with Linux's answers, with faults and without.

Smaller experiments took the rows that [neither](a-check-of-the-promises-at-bcbca326.md) earlier check had reached. Five bugs were found:

| bug | what showed |
|---|---|
| 980 | Appends by `pwritev2` with `RWF_APPEND` through a mount overwrite those of other machines and of the server. Of 20 confirmed appends, 10 were lost. `O_APPEND` lost none. |
| 981 | Through a mount, `open` with `O_CREAT` gave `ESTALE` in 65 of 388 tries while another machine kept removing that name. |
| 982 | A server that costly requests overload kept clients waiting for 11 s, and the status gave no reason. |
| 983 | Beside a warm spare each takeover took 242 to 303 ms, where `94e9f9b8` took 161 to 191. |
| 984 | Once both ends of a connection have sent their FIN, `getpeername` and `shutdown` succeed, where Linux gives `ENOTCONN`. |

Some complaints were the harness's own. One dial failed because it had emptied the clients' ARP table during an outage. The lab's `respawn` also ends the mount, which spoilt one comparison of calls, and another ran without it. A job that was meant to crash the server did not, and was counted as a repeat. Two clients that were to crash the server on a routed network never got an answer, probably since their addresses had no route.

**This check was small:** four crowded processors, often with several labs at once, and mostly a dozen connections. Stalls were judged only where one lab ran alone. "Held" means only that no run broke the row. Of the [open bugs](../docs/known-issues.md), only 147 and 910 were provoked again, and both showed. The rows that the open bugs break stay broken.

| id | verdict |
|---|---|
| B1 | held: the whole record, with about 3% of answers differing between the twins in most runs |
| B2 | held: pipelined requests, half-closes, slow readers and transfers of up to 2 MB, across faults and deploys |
| B3 | held: no connection ended, idle and half-closed ones included |
| B4 | held, at small size only: 13 kinds of single fault beside a spare stalled clients for at most 0.93 s. Waits of over 2 s beside other labs were not judged |
| B5 | held: as B1, with survivors killed in turn |
| B6 | held: nothing was answered during a cut of everything, and the connections went on |
| B7 | held: cuts of the link, one way, inbound and of either machine, and paused primaries that woke. No number came twice. Senders were not told apart in a capture |
| B8 | not checked: it needs the main load |
| B9 | held: equal answers counted no miscompare and no forced checkpoint. 30 that differed counted 58 miscompares |
| B10 | held, at small size only: about 90% of 12,000 answers a second differed, through four faults |
| B11 | held, at small size only: with 10 ms on the link, ten pauses of the backup's guest and a surge to 2.5 times the load kept the epoch. With a slow backup too, nobody waited over 0.62 s |
| B12 | held, at small size only: after 3,833 relayed connections and 26 faults, both tables ended at 0 on every machine |
| B13 | held, at small size only: an image of 1.1 GiB that wrote more than its link carried timed nobody out. Clients waited up to 10.6 s, beside other labs |
| B14 | held: all faults of the record |
| B15 | held: restarts on empty and old disks, and power cuts around a join |
| B16 | held, in part: case `forgetful-etcd-member`. Its limit was not provoked again, and stands |
| B17 | broken: 980. It held through kills of a lone survivor and of all machines, with storage |
| T1 | held, in part: no byte was lost or doubled, also with 1% loss. Windows were not looked at |
| T2 | held: none of 1,533 captured segments ended inside an answer, while a quarter of the answers differed |
| T3 | held: three answers that differed waited 54 to 69 ms, and another connection was answered meanwhile, in a median of 3 to 6 ms |
| T4 | held: with `--verify` no image differed. Case `hash-collision` |
| T5 | held, in part: a paused or slow backup held output for under 0.4 s |
| T6 | held: a table of 64 took no further client, and all that it had were served after a failover |
| T7 | held: each of the relay's connections reached its peer once, whole, and ended cleanly. Cases `dial-time-wait` and `dead-issuer` |
| T8 | held: cases `path-mtu`, `router-failover`, `greeting-never-comes` and `reset-never-arrives` |
| F1 | held, in part: each fault came while `protected`, and was survived. Case `blind-backup` |
| F2 | held, in part: paused guests, cuts from clients and case `deadlocked-primary`. A crawling primary stayed under this light load (147) |
| F3 | broken: 983. Without a spare, takeovers took 194 to 208 ms, where `94e9f9b8` took 127 to 137 |
| F4 | held, in part: a healthy pair served with all of etcd killed |
| F5 | held: etcd's leader was killed with the primary, and clients waited 0.93 s |
| F6 | held: with all cut, a capture of 3 s had no frame from the service's address |
| F7 | held: no answer after a kill of either replica, or of etcd, and all went on afterwards |
| F8 | held: protected again after every fault, once the machine was running |
| F9 | held, in part: a surge of twice what the server could compute left a longest wait of 11.5 s, and 11.0 s with no backup |
| F10 | held: switchovers that raced with faults. Lost packets were not counted |
| F11 | held, in part: SIGTERM to either replica, but not to both |
| O1 | held: 12 episodes with `--both-hear --routed`. Case `switchover-repeats-datagrams` |
| O2 | held: the same 12, with `--timing fast` on crowded cores |
| O3 | held, in part: primaries killed in turn beside a spare, with a small image |
| O4 | held: two cores, with a kill and a pause of one, and two racing threads through nine other faults |
| O5 | held, in part: right answers with `--routed`, with `--link-rtt 10`, and with `--link-rtt 2 --client-rtt 40` |
| O6 | held, in part: right answers in nine periodic episodes. No pace was set |
| O7 | held: two pairs and a spare, through five faults. Each place was filled, and the other pair kept its epoch |
| R1 | held: with both disks wiped the service stayed down |
| R2 | held, in part: a wiped etcd made no primary, and a pair repaired a rollback and then survived a kill |
| R3 | held: each `restore` reset the old connection, and two of one archive gave different entropy |
| R4 | held: `restore` beside the living was refused. Cases `create-beside-the-living` and `stray-etcd-member` |
| R5 | held, in part: cases `hangup-hosts` and `stuck-log` |
| R6 | held, in part: a spoilt certificate left the old one in use, with advice |
| G1 | held, in part: counters in Redis and memcached were exact through four faults each. No nginx or HAProxy |
| G2 | broken: 984. Of 26 other rare calls, each that differed from `--mode kernel` was counted as refused |
| G3 | held, in part: a machine with another `service.mss` was refused with the reason, and the primary served on |
| G4 | held: a file was part of every answer. Mapped, linked and renamed files were the same after deploys and power cuts |
| G5 | held: the monotonic clock never went back, and the time of day was within 0.25 s of the exchange |
| G6 | held, in part: `files_mib` gave `ENOSPC` and advice, and was raised on the running pair |
| G7 | held: 2 GiB untouched took nothing. Case `memory-never-returns` |
| A1 | held, in part: the README's `init`, `create`, `check`, `wait`, load and kill, in a lab's machines, with no package or systemd |
| A2 | held, in part: `check` refused three long timeouts |
| A3 | held, in part: the status named the roles after each fault, and `/readyz` the primary after one kill |
| A4 | held, in part: Prometheus with the packaged rules fired eight alerts, each for its cause, and none while all was calm. `restore-record` mended a lost record, and lost nothing. The other alerts were not seen to fire |
| A5 | held, in part: case `stuck-log`, and 60 silent HTTP clients |
| S1 | held, in part: the link's port refused TLS 1.2 |
| S2 | held, in part: no request's text was in logs, captures, a store or an archive |
| S3 | held, in part: the admin socket has mode 0600, and POST and PUT gave 405 |
| S4 | held, in part: 120 silent dials delayed nobody |
| S5 | held, in part: a connection outlived 400 blind RSTs, SYNs and ACKs, and then a failover. Case `stranger-as-localhost` |
| S6 | held, in part: case `hogs-slow-everyone` |
| S7 | held, in part: the guest has no capability, and could not dial outside `outbound.allow` |
| S8 | held, in part: entropy differed after restores and deploys. TLS's nonces were not looked at |
| S9 | held: a capture on the primary's machine showed all of 50 marked requests in the clear, and one on the backup's none |
| N1 | held: nobody released alone in 13 single faults. Machines did after power cuts and crashes of both servers |
| N2 | held: dozens of power cuts |
| N3 | held: requests that crashed the server, with further faults and without, and three jobs that crashed it through a mount |
| N4 | held, at small size only: neither surges of several times the load that fits nor churn beyond the link changed the epoch |
| N5 | broken: 980 and 981. Mounts on every machine read only what stayed in the one history |
| N6 | held, in part: deploys and signals that raced with faults, and E7 |
| D1 | held: power cuts and kills with a disk wiped or old |
| D2 | held, in part: old, empty and damaged disks, but no foreign one. Case `old-log-disk-serves` |
| D3 | held: a disk did not serve while its partner was silent |
| D4 | held, in part: a slow disk was struck. Case `failed-sync-is-built-upon` |
| D5 | held, in part: four power cuts around a join |
| D6 | held, in part: with a wrong key file the machine said so and ended, and its store was unchanged |
| D7 | held: from `checkpoint` to `log`, to `none` and back under load, with two power cuts. The key was not changed |
| D8 | held, in part: one look after churn, 290 MiB for an image of 66 |
| D9 | held: after a power cut and a wipe of etcd, `restore-record` lost nothing |
| D10 | held, at small size only: protected again within about 8 s, wherever that was timed |
| D11 | held: 18 episodes with the input log, with datagrams and answers from `RDRAND` |
| D12 | held: a replay that could not match was not served in 20 s, and the status said why. Once it could, the answer was the one that had been given |
| D13 | held: not protected beside a slow disk, and protected 3 s after `heal` |
| D14 | held: the stale machine waited for the lone one's disk, and nothing was lost |
| C1 | held: after `stop all` and a start, the same connection went on |
| C2 | held, in part: an archive saved under load had all earlier answers. A `save` that was killed left only a file named as partial |
| C3 | held: on a spare, on replicas, and on renamed machines with every disk and etcd wiped |
| C4 | held: a cut archive, a flipped bit, no confirmation and a living replica were each refused, and nothing changed |
| C5 | held, in part: after `abreast restart` and a power cut the ledger had its full length. A client that only waited was not reset (910) |
| C6 | held: as N3. Only the guilty connection was reset, which for a job was its machine's mount |
| C7 | held through a failover, and for a mount. Broken by a power cut, which lifts the bar, as [bug 900's entry](bugs/900-a-failover-lifted-the-bar.md) says |
| C8 | held: both were refused, and the status named the risk. `init` was not run without storage |
| C9 | held: `save` worked after `stop`, and was refused on a spare |
| C10 | held: refused on both machines, also with `--yes` |
| V1 | held: later changes to the disk's folder did not show, even after a power cut |
| V2 | held: seven calls gave `EROFS`, and a path that both had made gave `ESTALE` |
| V3 | broken: 980. Otherwise each read through a mount had all earlier answers, and no confirmed append was lost |
| V4 | held: no append came twice. Through 24 kinds of fault, load and command, only a mount that was itself ended lost a locked file |
| V5 | held: the server and all mounts raised one counter under a lock, and no value came twice. Case `deaf-primary-frees-locks`. The 1 s was not timed |
| V6 | held, in part: the random calls were made as three users, and were refused where Linux refused them |
| V7 | held, in part: with all cut, a call gave `EIO`, and worked after `heal`. That took 6.4 s, with the start of its program on crowded cores |
| V8 | held, in part: the server was told of 183 jobs across eight changes of role, and of none twice. The mover was cut short, so none that was missed would have shown |
| V9 | held: a primary that lost a file yielded, and as a backup was not `protected` |
| V10 | held, in part: owners, modes, times, links and holes were kept |
| V11 | broken: 980. With `O_APPEND` appends were whole and at the end, and racing writes of 252 KiB were never torn |
| V12 | held, in part: case `replaced-file` |
| E1 | held: deploys under load, with connections that were full, half closed or dialled. Stored memfds kept their bytes, but not their inode numbers |
| E2 | held: a lossy deploy asked first, and kept the files |
| E3 | held: builds that wrote to files or sockets and then exited or hung left no trace, and freed no lock |
| E4 | held: no old build answered again, also with disks wiped |
| E5 | held, in part: five small deploys without a fault took 0.03 to 0.16 s. No upgrade was timed |
| E6 | held: each id came once, across faults, power cuts and deploys. An unhandled signal was refused |
| E7 | held, in part: three machines went forward, back and forward again under load, and then took a deploy. There is no next release, so the files differed only by appended bytes |
| E8 | held, in part: `check --join` agreed under load, and `check` said when it could not tell |
| E9 | held: a store and an archive of `94e9f9b8`, with a deployed build, ran on |
| E10 | held: with a store marked as version 2, the machine said so and ended, and the files were unchanged |
| E11 | held, in part: the Redis and memcached examples of `9392a07` ran without storage, and survived a kill. Its README's commands were tried only as in A1 |
| E12 | held: signals and limits that raced with faults were there whenever the command had succeeded |
| E13 | held: a replaced program changed nothing through a power cut, and the status named it |
| U1 | held: cases `probe-meets-forgetful-nat` and `redial-through-nat` |
| U2 | held, in part: uploads and downloads that filled their buffers were exact across kills. Sizes and timers were not compared with the tables |
| U3 | held, in part: cases `mtu-lowered` and `firewall-forgets-the-link` |
| U4 | held: an open query was repeated 0.27 s after a kill, and resolved |
| U5 | held: of 46,000 datagrams none came or left twice, and none told of a state that was undone. Case `crash-repeats-datagrams` |
| U6 | held: a peer that is not allowed was neither reached nor heard, and the machine's loopback was out of reach |
| U7 | held: sizes of up to 65,495 bytes were echoed whole |
| M1 | held, in part: three episodes with `patch_stores` and `--verify`. Whether a store got patched was not looked at |
| M2 | held: a write through `/proc/PID/mem` was counted, fired its alert, and was there after a switchover |
| M3 | held, without storage: four faults while the twin rested, with every answer right and no wait over 0.67 s. With storage it never rested |
| M4 | held, in part: only by the two tests of bursts in `test_freed_memory.py`, which tell the machines a false amount of memory |
| M5 | broken: 982. The pair did serve on, and under churn the status said why |
| M6 | held, in part: the doctor named a `fork` due in 50 minutes |
| M7 | held: `not_accepting` came and went |
| M8 | held, in part: each of the three gateways went through five faults, with no reset, and its issuer saw each payment once. No single fault stalled one for 2 s, though Node came to 1.99 |
| M9 | not checked: it needs the sale load |
| M10 | held, in part: a newcomer that hid AVX2 was refused with the reason |
| M11 | held: `unlike_settings`, and the primary's `when_alone` applied |
| M12 | held: 7,635 bytes were received from a lone primary, and 7,635 counted |
