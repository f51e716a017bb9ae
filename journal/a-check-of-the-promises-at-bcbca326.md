# A check of the promises at `bcbca326`, 9 January 2027

A tester who had not written the code ran the unchanged programs in labs, with a server, clients and a judge of their own. Each answer extends one chain, and depends on all earlier ones, on a page of memory or a file, and on the request's bytes.
The clients recorded every exchange. The judge demanded one history with no gap or repeat, in real-time order, with right sums for all uploads and downloads. It caught an answer that was removed from a record, and one that was doubled.

The record has 1.5 million answers and 271 episodes of faults: kills, pauses, cuts, restarts, power cuts, and wiped or old disks. It covers default storage with and without a spare, the input log, two cores, fleets, and one member of etcd with an old disk.
**It showed no wrong answer and no reset.** Scripts beside it found bugs 750, 752 and 753. One further run was thrown out, since its own harness rebooted both machines of a fleet's pair.

An old member beside two sound ones did no harm. But once it had formed a majority with a member that was behind, etcd itself could stay broken. One such run ended unprotected. Two ended with the service waiting, after a further old disk and a kill, and one waited for `restore-record`. Those three had no closing sweep.

**This check was small:** three processors, about 16 connections and 1,000 requests a second. "Held" means only that no run broke the row. Most [open bugs](../docs/known-issues.md) were not provoked again, and the rows that they break stay broken.

| id | verdict |
|---|---|
| B1 | held: the whole record, with 3% of answers differing between the twins, and a closing sweep of all state |
| B2 | held: pipelined and split requests, uploads, downloads and half-closes, across every fault |
| B3 | held: no connection ended, idle and half-closed ones included |
| B4 | broken: 750. In the record no single fault stalled a pair for over 0.9 s, or a fleet for over 1.8 |
| B5 | held: as B1, with survivors killed in turn |
| B6 | held: three cuts of everything for 3 s. Nothing was answered, and the connections went on |
| B7 | held: cuts of the link, one way, inbound and of either machine, and paused primaries that woke. No number came twice. No capture was taken |
| B8 | not checked |
| B9 | not checked |
| B10 | held, at small size only: 3% of answers differed throughout |
| B11 | not checked |
| B12 | held, in part: offsets stayed right through dozens of failovers, with dials among them. Leaks (601) were not measured |
| B13 | not checked |
| B14 | held: all faults of the record, single and overlapping |
| B15 | held: restarts on empty and old disks, and kills around a join |
| B16 | broken, as its limit says: a member with an old disk does vote. No answer was wrong for it. Cases `forgetful-etcd-member` and `balancer-hides-a-lost-disk` held |
| B17 | held: kills of a lone survivor and of all machines, with storage. Without storage, 752 and a second kill ended the service |
| T1 | held, in part: every upload's sum was right across faults. Windows were not looked at |
| T2 | not checked |
| T3 | not checked |
| T4 | not checked |
| T5 | held, in part: a paused backup or guest held output for under 0.9 s |
| T6 | not checked |
| T7 | not checked |
| T8 | not checked |
| F1 | held, in part: each single fault came while `protected`, and was survived. No backup was spoiled in secret |
| F2 | held, in part: paused guests, a failed link port and cuts from clients. No machine crawled |
| F3 | not checked |
| F4 | held, in part: a healthy pair served with all of etcd killed |
| F5 | held: three kills of etcd's leader with the primary, each under 1 s |
| F6 | not checked |
| F7 | not checked |
| F8 | held: protected again after every single fault |
| F9 | not checked |
| F10 | held, in part: switchovers under load, with no fault racing |
| F11 | held: SIGTERM to either replica, and to both in a fleet |
| O1 | not checked |
| O2 | not checked |
| O3 | broken: 752, in a fleet. Held for a plain pair, with two primaries killed in turn |
| O4 | broken: 750. No answer was wrong in 48 faults on two cores, 7 of them of one core |
| O5 | not checked |
| O6 | not checked |
| O7 | held: fleets of two and three pairs, with spares and agents killed, and spares paused. But see 752 and 753 |
| R1 | not checked |
| R2 | held: rollbacks of all of etcd, which the pair repaired, and stale majorities. Wipes only by cases |
| R3 | held, in part: case `restore-over-the-living`, and no old state came back. Nothing was revived |
| R4 | held: cases `create-beside-the-living`, `restore-over-the-living` and `stray-etcd-member` |
| R5 | held, in part: case `hangup-hosts`, and both agents of a pair killed |
| R6 | not checked |
| G1 | not checked |
| G2 | not checked |
| G3 | not checked |
| G4 | held, in part: a file of the server's was part of the chain, through failovers and power cuts |
| G5 | held, in part: the monotonic clock never went back. The time of day was not looked at |
| G6 | not checked |
| G7 | not checked |
| A1 | not checked |
| A2 | not checked |
| A3 | broken: 753, where the status says `warm`. The rest was not checked |
| A4 | not checked |
| A5 | not checked |
| S1 | not checked |
| S2 | not checked |
| S3 | not checked |
| S4 | not checked |
| S5 | not checked |
| S6 | not checked |
| S7 | not checked |
| S8 | not checked |
| S9 | not checked |
| N1 | broken: 752 and 753, in fleets. In a plain pair no single fault let anybody release alone |
| N2 | held: power cuts, also twice in a row. With a stale majority in etcd it twice took `restore-record` |
| N3 | held, in part: both guests killed at once. No request crashed the server |
| N4 | broken: 750. Bursts of computing also parted pairs without its trigger, now and then, on crowded cores |
| N5 | not checked |
| N6 | not checked |
| D1 | held: power cuts with either disk wiped |
| D2 | held, in part: old and empty disks. None was damaged or foreign |
| D3 | not checked |
| D4 | held, in part: either disk slowed. None was full or failing |
| D5 | not checked |
| D6 | not checked |
| D7 | not checked |
| D8 | not checked |
| D9 | held, in part: `restore-record` after a rollback and a power cut lost nothing, twice |
| D10 | held, at small size only |
| D11 | held: 13 faults with the input log, 5 of them power cuts, with answers from the processor's counter |
| D12 | not checked |
| D13 | not checked |
| D14 | held, in part: one machine killed, then the other, and both booted together |
| C1 | held: `stop all` under load |
| C2 | not checked |
| C3 | not checked |
| C4 | not checked |
| C5 | not checked |
| C6 | held, in part: after both guests were killed the service returned, and reset nobody |
| C7 | not checked |
| C8 | not checked |
| C9 | not checked |
| C10 | not checked |
| V1 | not checked |
| V2 | not checked |
| V3 | not checked |
| V4 | not checked |
| V5 | not checked |
| V6 | not checked |
| V7 | not checked |
| V8 | not checked |
| V9 | not checked |
| V10 | not checked |
| V11 | not checked |
| V12 | not checked |
| E1 | not checked |
| E2 | not checked |
| E3 | not checked |
| E4 | not checked |
| E5 | not checked |
| E6 | not checked |
| E7 | not checked |
| E8 | not checked |
| E9 | not checked |
| E10 | not checked |
| E11 | not checked |
| E12 | not checked |
| E13 | not checked |
| U1 | not checked |
| U2 | not checked |
| U3 | not checked |
| U4 | not checked |
| U5 | not checked |
| U6 | not checked |
| U7 | not checked |
| M1 | not checked |
| M2 | not checked |
| M3 | not checked |
| M4 | not checked |
| M5 | not checked |
| M6 | not checked |
| M7 | not checked |
| M8 | not checked |
| M9 | not checked |
| M10 | not checked |
| M11 | not checked |
| M12 | not checked |
