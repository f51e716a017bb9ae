# An operator's word is for one state

## The problem

Votes put all epochs in one order, so a later record has all that an earlier one had. Some epochs begin without a vote, and yet the rest of the code relied on that order. [Two](a-review-of-the-limits.md#the-limits) [reviews](a-review-of-the-keepers-tests.md) and the simulator found six ways in which that showed.

| what happened | the rule now |
|---|---|
| A standby was revived while the primary was cut off. The primary took the record for a later one, and threw away the last copy of its answers | 1 |
| After `serve-alone` and a rollback of etcd, both sides went on. If the lone machine had the later epoch, the other two gave up their answers | 1 |
| A revived machine's disk was put back before it had seated anybody, and served as the revival (seed 12000669) | 2 |
| A disk that had answered alone was put back, and served by itself | 2 |
| A stale replica went on beside two empty machines and an etcd that had gone back. A stale primary could also seat them | 3 |
| Both replicas' disks were put back beside a silent third seat, and served though etcd was far ahead | 3 |

## The rules

1. **The record names its last fork:** the state from which an operator let a machine go on, and which machine that was. A replica gives up its state only for a record with the same fork as its own, or with one that is no earlier than that state. Otherwise it falls silent and keeps it.
2. **The word was for that state.** The fork has the least commit that a disk needs to pass for it. And a disk that has answered alone has no witness, so it serves again only in the process that knows its floor, or on another word.
3. **Where etcd stands in for a seat, it must agree with what the machines remember.** Empty machines count as vacant only to a replica that has not seen etcd go back. A cold start without the third seat needs one replica whose oath is within 64 writes of etcd's count.

## Options that were not taken

| option | against it |
|---|---|
| Take any revived record for a rival's | The partner of a revived replica has no more than that, and would need a restart too. And a fork no longer shows once its machine has begun another epoch. |
| Let the lone machine yield whichever epoch is later | Its words have silenced the other two by then, so nobody would serve. |
| Let a disk that has answered alone serve if etcd's count is near its oath | It would spare an operator who is already at work one command, and leave some seconds that can be lost in silence. The price is that a power cut during `serve-alone` resets the connections. |
| Waive the vote only for a replica that has never lost touch with etcd | By default the keeper shares etcd's machine. Without storage, a reboot of that one and of the backup would then need an operator. |
| Heed another machine's announcement of the address | It would silence one of two speakers only on one Ethernet, and any client could do that. |

## What is left

- Rule 3 is blind to an etcd that is put back to the replica's last write, as [a cold start](a-cold-start-without-the-third-seat.md#what-is-left-is-a-limit) is, and to two disks that go back by less than 64 writes. That is about 8 s.
- After `serve-alone` at a copy of etcd, both sides answer until they hear each other. One then stops, and keeps its state. The command's question says so.
- The record has only the last fork. A machine that is given two operators' words while it is cut off can hide the first, if it has seated another in between ([bug 1311](bugs/1311-a-revival-at-a-forked-etcd-leaves-two-primaries.md)).
- The Spin models have no operator, and none of these rules.

## `serve-alone` in 0.3.0

A seat that has restarted has no vote until it has heard the replicas, since it can't tell whether its disk is old.
If you can't, `abreast serve-alone` on the machine that is left lets it answer until a second is back. Those answers are lost if it is destroyed meanwhile. It needs etcd, and a state on that machine.
Only etcd tells the other two of that. If it is emptied or put back before they have heard this machine, they go on without those answers. So keep them stopped while you restore etcd.
The machine that answered alone then stays silent and keeps its state, and its status says how to let it join. If it has begun a later epoch than theirs, it serves, and they keep their state and stay silent instead.
If that machine is restarted before a second is back, nothing can show that its disk has every answer. It then serves only after `abreast restore-record --revive`, which resets the connections.
