# Bug 83: an old state comes back when nothing is left to tell of the newer

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

Found by: outside testing.

**How it shows.** A backup is paused, and its primary goes on alone. The primary dies or is cut off from everything, and all of etcd is then put back to a snapshot from just before it went alone. The backup wakes, takes over, and serves a state that clients have seen overtaken.
A revival that is followed by a wipe does the same to a lone primary that was away for both.
And a primary may be revived at a copy of etcd, while its backup is cut off from it and still reaches the first etcd. Both then serve. The simulator failed on that once in some 200,000 runs (seed 237223265788027 at `d0a9beb`). There the backup could have heard the revived primary on the clients' network, which it now heeds.

**The first of those is closed.** The first proof said that it could not be. It compared that run with one in which the backup is paused, the primary dies for good, and etcd is merely restarted, and held that the backup must serve there.
A reviewer refused it: that run has three faults, and no promise forbids waiting. So a replica now waits wherever it can see that etcd may have been restored.

| who | waits for |
|---|---|
| A disk, after a power cut | Every other machine that the record names or lists, however late ([bug 211](211-a-disk-that-has-lost-its-last-writes-can-serve.md)). Only those can have written the next record. Each tells its kept record, and whether its store has a later epoch than etcd's record. |
| A replica with a partner, after 1.5 s without that partner and without most members | Proof that at least half of the members are the processes that they were before the gap. Each majority has one of those, so they would show a later record. Without that proof it waits for its partner's machine, or for `--revive`. |

If the partner's machine comes back without its memory, its disk decides. A disk that counts had synced each answer before that left. If it is no later than the waiting replica's, that replica goes on.
If it is later, clients may have seen the difference, so the replica gives up its guest, and the later disk brings the service back with its connections. If it is empty, damaged or of a later epoch, the replica goes on waiting.
Where the partner has no disk that counts, its kept record is all that there is to go by.

## What is left, and why

Each way needs the stale replica's etcd to lack the later record, and every machine that remembers that record to be dead or out of reach, the spare included.
The exception is a gap of under 1 s in one term of etcd's, after which a replica waits for nobody's word. Only the first way fits in that.

**1. Members that forget without a restart,** as when their virtual machines are reverted with their memory, to a moment after the replica last read their `/metrics`. The argument below holds only if a replica may go alone at once. A reviewer refuted it by a wait of 1.2 s, which closes this way, and [breaks P3](#two-more-failed-tries).
Assume that messages may be delayed or lost, and that nothing but etcd must be written before a replica goes alone. In run A the primary's machine dies at time t, and nothing else fails, though the backup's and the spare's messages are delayed, by less than P3 allows.
In run B those two are cut off at t, and the primary goes alone, answers a client and dies. The members are then reverted to t, and the cut heals, all within that delay.
The backup's memory, its disk, its clock and each message that it gets are the same in both. P3 forces it to serve in A, within 2 s, so it serves in B.
With a longer gap, run A has a second fault, such as a pause of the backup, and P3 no longer applies. Serving there rests on an assumption and not on this proof: that a process which has not restarted, and whose count of requests has not fallen, has kept its memory.

**2. A restoration within 1.5 s** of the replica's last contact with most members or its partner, from copied folders. The partner must go alone, answer and die in that time too. This is closed wherever the members' `/metrics` can be read.
In a new term, a replica whose partner is silent inspects the members before it goes on. If most have been restarted, it waits as after a long gap. Each new term also brings the routine inspections forward, so that an earlier restart is not taken for that one.
The cost: if most members are restarted in turn, and within 10 s the primary dies with etcd's leader, the backup can wait for that primary's machine.
Members that don't answer the inspection within 0.5 s, or that a load balancer hides, are believed. Behind one, a primary that dies with etcd's leader looks just the same, and P3 covers that run.

**3. A partner's machine that comes back, and has forgotten too.** After a power cut, its disk was wiped or put back, and so was etcd. That is the same, to every machine, as a power cut at the moment of the snapshot, from which P7 demands a return, also with one disk wiped.
A living replica is misled only by a disk that was put back to a copy which etcd's snapshot doesn't expose, or, where the partner's disk doesn't count or was struck since, by a kept record that is the snapshot's own. One that is missing or older [no longer vouches](255-a-disk-served-though-the-spare-knew-of-a-later-record.md). That record is synced, but answers don't wait for it. [A try to do without its word](#two-more-failed-tries) failed.
No promise forces a living replica to serve there. It does so since otherwise no word of any machine could ever end its wait.

**4. An operator's revival beside a replica that is out of reach.** A lone primary that was away for a revival and for a rollback that hides it is told just what it is after a restart of etcd. It could only wait for an operator after each of those, and doesn't.

The revival at a copy takes three runs, in which the two machines share no network. In the first the primary is dead, and the backup must take over. In the second the backup is dead and etcd has lost the record, and the operator's revival must work.
In the third the backup is told all that it is in the first, and the primary and its operator all that they are in the second. Only the operator can tell, by looking: the command names the silent replica, and says to restart it.
So the simulator must excuse such a run, and does so only where that run's own facts show that nothing could have warned the backup.

**A try at the longer gap.** A replica was made to wait for its partner's machine after every gap of over 2 s, whatever the members said. The first expected failure then passed, and so did 1,000 simulated runs.
But seven tests of takeovers failed, among them `HealthyPairNeedsNoArbiterButALoneReplicaDoes`: any outage of etcd beside one dead machine then took a revival, which resets every connection and makes the operator serve that same state on no better evidence. It was undone.

## The evidence that is used

| tried | why it is no fix |
|---|---|
| Never go on without the partner's word | It gives up run A, and so P3. |
| Look at etcd's term or revision | With the folders copied back, a restart raises the term in both runs, and other services raise the revision. |
| Ask the clients | Only one with a connection that moved on could tell, by an ACK for bytes never sent, and any stranger can forge that. |

Wherever a living replica or a member remembers the newer record, that is used: see [bug 24](24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) and [bug 27](27-a-backup-took-over-after-a-rollback-without-asking-its-primary.md).
The argument needs the runs to be the same in everything. Where they differ a little, this is done:

| what differs | what is made of it |
|---|---|
| A version, or the replica's own tally, is lower than it has seen | It notices: [bug 108](108-a-write-was-first-to-reach-a-restored-etcd.md). |
| `etcdctl snapshot restore` has given the cluster another ID, or kept that and begun the log again | A replica with a partner gives up its record. The term was tried first, but it is often the same as before. |
| A machine that it knows has lost its state, but has seen a later record | That machine tells the record, which it [keeps on its disk](../../src/daemon/loop/kept_record.h), and the stale replica stays silent. |
| Such a machine is a fleet's, and has left that service | It answers no questions then. So its agent posts the kept record as a notice, at its first write to an etcd that shows an earlier one. A tester showed the need, and that a replica which had been a warm copy kept no record. At first the notice stayed, and kept a pair that had been revived meanwhile from its next takeover. It is now taken back within seconds if the earlier record stays in use, unless that machine dies in just those seconds. A replica that has read it meanwhile, after a gap, stays silent. |
| The newer replica took the address, and the stale one heard the announcement on the clients' network | If that came a second or more into its gap, no lease of its own explains it. With a partner it stays silent. Without one it restores a lost record only by `--revive`. |
| Two primaries, each with its own etcd, come to hear each other's announcements | Each asks the machines that it knows, and the one that the revival has overtaken falls silent. |
| The primary that is about to be revived can be asked, though its heartbeats aren't heard | Its testimony says that it has lost its record, and the backup gives up its own. |
| The newer replica is of a history that was created on an empty etcd, on a machine of the old record, and can reach only etcd | Its notice says that it has found the old record, which names an earlier life of its machine. The stale replica stays silent. |
| The same, but on other machines | Nothing. The two histories know nothing of each other, so the stale replica is told just what a sound one is when a replica of an older history wakes. Only wall clocks could order them. |

A replica without a partner ignores the log, since only an operator can have gone on without it.

At first a lone primary too stayed silent after an announcement, though etcd showed its record. That was undone: one ARP frame from any neighbour, during an outage of etcd, stopped it for good, and all that it guarded against was a revival beside a living primary followed by a rollback.

At first a replica looked for that evidence only after a gap of a second. In one run of nine, the lab paused a backup, replaced it, killed its primary and restored etcd by `etcdctl` within 0.9 s, and that backup took over with its old state.
Now two signs count however short the gap. Members that start again from copied folders are in a new term, and an answer in a new term vouches for nobody until the partner has spoken, or everybody has been asked.
And `etcdctl` begins the log again, which is looked at beside each swap, and beside the write that prepares for one. At first a member that didn't tell its log within 0.4 s was believed. Now that write's outcome is unknown, and the next goes to another member and asks in the other way. A member that is slow to tell so costs a takeover 0.4 s or more.
All members' virtual machines, reverted within a second, show neither sign. The replica is then told just what it is in an ordinary takeover, and to ask first would add half a second to each of those.

A joiner's acks also ended its primary's gap, and with that the meaning of an announcement, though a joiner knows only what its primary has sent it. Only a partner's word counts now. That was found by reading.

**Cost.** If most of etcd's members and one replica lose power together, the other replica waits until that machine is back. If it stays away, or is a fleet's, which answers no questions once it has left the service, that takes `--revive`. So does any such gap where `/metrics` is hidden.
A backup whose primary is lost needs `--revive` after `etcdctl snapshot restore`, even if the snapshot had everything. So does one whose partner is lost, or a lone one whose record is, if some other host announces the service's address during its gap: ARP can be forged.
A takeover that meets an election of etcd's waits up to 0.5 s more for the silent partner, until about 0.9 s after the fault. Each swap costs two more requests, which run beside it.
A replica of a pair asks one member for its status every 10 s, and after a gap each member, which takes one more round trip. Each machine has one more thread and one small file. A testimony has three more fields.

Before restoring etcd from a snapshot, stop any replica that has been out of touch since it was taken.

**Tests.** `BackupServesNoOldStateEvenIfNothingIsLeftOfTheNewer` and `RevivalAtACopyTest.NorIfTheTwoShareNothing` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc) are expected to fail. The simulator counts such runs, and the model has `limit_any_snapshot`.
The wait has `RestartedMembersTest` there, tests in [test_late_disks.py](../../tests/system/test_late_disks.py), and `sim_catches_restarted_arbiter_believed`.
The short gaps have `HoweverBrieflyItHasSleptIfTheArbiterWasRestarted` and the two after it, and `DecisiveWriteIsNotConfirmedByAnEtcdThatWasRestored`; the joiner has `JoinersAcksProveNothingOfALonePrimarysState`. The simulator runs that code, but has no check of its own for it.
The table's rows have tests in the same file, in [etcd_test.cc](../../src/io/etcd/etcd_test.cc) and in [test_old_states.py](../../tests/system/test_old_states.py), and `sim_catches_later_record_forgotten`.

A tester saw one more thing. If the files named a copy of etcd while the old one still ran, one failed read of that passed for its end, and a replica moved to the copy: in 1 of 30 elections, on crowded cores. The old one must now have been silent for 4 s, which [test_upkeep.py](../../tests/system/test_upkeep.py) checks. No wait can tell a longer outage from its end. Stop the old etcd before the files name its copy.
The look at the log that goes unanswered has `NoDecisiveWriteIsConfirmedWhileTheLookAtTheLogGoesUnanswered`.

## What a third machine closes

[A review of the simulator's excuse](../the-excuse-that-no-evidence-was-left.md) found a trace that was not used. The pair's spare reads each record, and may even have taken the stale replica's place. But no record of the stale replica's names it, so it was never asked.

| how the replicas could learn its address | |
|---|---|
| The spare tells the backup that feeds it, and that tells the primary | Not built. It takes two new messages, a feed has no way back to the main loop, and a cold spare has no feed. |
| The spare posts the later record as a notice, as a fleet's agent does | Not built. Such a notice must be taken back after a revival, which went wrong once, and it needs the spare to reach the restored etcd. |
| **The spare posts only its address** | Chosen. A snapshot that can mislead a replica has that replica's last write, and so has every notice from before that. |

After a gap, each recall of the record brings the notices, and `Canvass` asks up to eight spares in the same round. What a spare says is judged like any machine's word.
A spare posts once for each history, and not while it may know of a later record, since a machine has only one notice. A spare that has gone for good costs what a silent partner does: up to 0.5 s, after a gap.
The simulator had dropped all notices at a restoration. It now keeps the spares' from before the snapshot, as etcd does, and counts a warm spare as a witness.

The tests are `AStaleReplicaHeedsWhatItsSpareHasSeen` in [scripted_test.cc](../../tests/sim/scripted_test.cc), `sim_catches_spare_not_asked`, and one in [test_old_states.py](../../tests/system/test_old_states.py).

**A restoration that is repeated at another etcd.** In one fresh seed a primary restored its lost record, was then given an empty etcd of its own, and was cut off from its backup, which took over at the first etcd. The primary wrote the same restoration to the second. The simulator ends the run there, so it doesn't show whether both would have served. `ARestorationIsNotRepeatedAtAnotherArbiter` in [scripted_test.cc](../../tests/sim/scripted_test.cc) has that script.
The script has since drifted: at `4a799389` all of 1,500 seeds pass it, though nothing was fixed for it. It is of way 4's kind, since the two machines have an etcd each and share no network.

## Two more failed tries

**Wait 1.2 s before answering without the partner.** A reviewer refuted the proof of way 1: if nobody answers without its partner until 1.2 s after it last heard that, a takeover that is confirmed sooner has missed nothing, whatever etcd has forgotten. A later one awaits the partner's machine, or a revival.
That was built. `BackupServesNoOldStateEvenIfNothingIsLeftOfTheNewer` then passed. But it breaks P3. Each figure is of one run, on three cores that two other labs shared.

| longest stall | unchanged | with the wait |
|---|---|---|
| the primary is killed | 1.1 s | **2.4 s** |
| the backup is killed | 0.9 s | 1.5 s |
| `test_the_leader_dies_at_the_moment_of_a_takeover` | not run beside it; its limit is 2 s | **2.6 s** |
| `test_a_takeover_uses_answers_that_come_a_little_late` | likewise | **3.7 s** |

72 of 654 unit tests of the replica failed, among them `HealthyPairNeedsNoArbiterButALoneReplicaDoes` and `BareMajorityIsEnoughAfterALongElection`. We did not sort those that fail only for the longer wait from those that never serve.
No other length helps. The wait must outlast every takeover that P3 covers, and one that meets an election or a slow etcd takes about 1 s. Clients repeat at 1.4 s and then at 3, so a wait of that length leaves nothing for their backlog. It would also make safety rest on clocks, which stand still in a paused virtual machine.

**Take no kept record for proof, where no disk counts.** That closes what is left of way 3 without storage, in one line. But the partner's return could then never end a wait, and `RestartedMembersTest.BackupWaitsUntilItsPartnersMachineIsBack` and one of `BalancerTest` failed.
A power cut of the primary and two members, or behind a balancer a long election, would take a revival. That serves the same state on no better evidence, and resets every connection. It was undone.

## A wait for the kept record's sync

A new epoch's first answer waited until the kept record was synced, for at most 300 ms. It was tried on the real programs, without storage, once for each figure.
The backup was paused, and the primary went alone, gave one answer, and lost power at once. etcd was put back, the primary's machine booted, and the backup woke.

| each sync takes | unchanged | with the wait |
|---|---|---|
| no longer than usual | the old state serves | it doesn't |
| 50 ms longer | it serves | it doesn't |
| 300 ms longer | it serves | **it serves** |
| a takeover's stall, on a usual disk and on that slow one | 0.21 and 0.22 s | 0.21 and 0.64 s |

So it narrows way 3, and does not close it: the hole stays for each disk that is slower than the limit, full or hung. Without a limit, a replica that couldn't write its kept record gave no answer in 30 s after a single failure ([bug 960](960-only-a-late-spare-knew-of-a-later-state.md#two-failed-tries-at-what-is-left)).

The limited wait was not kept, and that is no failure of it: on a sound disk it works. It puts two syncs into each takeover that needs no disk today, and the simulator's kept records take no time, so nothing would have checked it.
To finish it, give those a delay and a loss there, and have `Primary::arbiter_allows_until` wait for `KeptRecord`, unless the epoch began by a switchover. It matters only where the partner's disk doesn't count.

One more way was found, and narrowed: [bug 960](960-only-a-late-spare-knew-of-a-later-state.md).
