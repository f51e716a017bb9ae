# Three seats decide who may begin an epoch

## The problem

etcd was the only judge of the latest epoch. When it came back empty or old, a stale replica could
win a swap. Three rounds of heuristics doubted it: asking each member what it recalled, watching their
processes, tallies beside the record, notices, a look at etcd's log. That was about 2,100 lines, and
outside testing still had four ways through (bugs 83, 960, 1170 and most of 29). The same doubt caused
outages that took an operator (378, 1021, 1104 and 1140). And once a keeper holds commits, somebody must
fence it, which etcd can't.

## The design

The record names three seats. An epoch takes the synced promises of two, and a state that is no older
than what either holds. etcd still orders the claims and gives the lease, but nothing rests on its memory.
`src/protocol/seats` has the rules as functions of one view (`voting.h`, `seating.h`), and `spec/seats.pml`
the model.

| choice | what else was weighed | why |
|---|---|---|
| One message, the *word*, repeated each 20 ms and at each change | Requests and replies for votes, consent and leases | Nothing needs a retry, an ID or an order. A vote is a word that shows the promise, and the tail that this has fenced |
| The claimant promises last | Both promises at once, which saves one sync in a takeover | A claim that finds no vote then fences nobody. A loser may try whenever it likes, and still keep commits |
| A newcomer takes a *floor* with its seat | The study's first commit | A first commit needs an anchor, a tail and the primary's help, even in a healthy pair and at the founding. What it prevents is that an empty seat elects a stale one, and the position of the last cleared commit does that too |
| A word counts only if it echoes a newer one | Plain heartbeats | The third seat then never votes for a replica that can't hear it, with no rule of its own |
| A round that rises only with an echo shows a process that was put back with its memory | The tallies in etcd; a plain counter | A counter catches up by itself while the connections are dialled again. This can't |
| Two seats put a lost record back by themselves | `restore-record` | The command only repeated what the pair could prove. `restoration` now counts revivals alone |
| A replica votes only if the third seat can't, or hasn't within 150 ms | Always at once | Otherwise the replica that can't reach the third seat may win |

The floor also replaces the notices of how far each disk had come: the third seat syncs it five times a second.

## What the first drafts had wrong

The model found the first five, and the simulator and the real programs the rest.

- A restarted seat that had heard only the primary went on backing the same epoch. It may have forgotten a
  vote whose swap is still on its way. Now it only votes (`Memory::kCold`), and the primary begins a new epoch.
- Nothing named the keeper, so a cold start could do without the one seat that showed a disk to be old.
  Hence `Seat::keeps`.
- That was at first demanded only of a recovery, and not of each voter.
- A primary that has just won has cleared nothing, so its floor lags. A newcomer then takes the other seat's
  last commit too.
- What a seat's predecessor had confirmed was still counted.
- `keeps` went by whether the seat was in step with the record, which each swap ends for a round trip. One seed
  wrote the record 2,964 times.
- A revival promised its restoration. When it came to nothing, that seat could never vote again (seed 96).
- A lone primary's backing lasted 750 ms, and a rival was helped after 200. No answer was wrong, but two machines
  spoke (seed 427). Now 400 and 440.
- With only two seats, one of them wiped, the other waited for a vote that could never come (seed 26).
- The floor covered only checkpoints, so an input log that was put back went unseen. The backup now raises it by what
  both logs have let leave. A replay stops at the last batch that told a client anything, which left two seeds of
  500 below that floor for ever, so a disk is judged by the end of its log.
- Two restarted seats went on without the third, once they had heard the record's holders. On the real programs, one
  disk and etcd put back together then served an old state, where the last release had waited (bugs 960 and 1170).
  They then waited for the third, and now do so [only if etcd has gone back](a-cold-start-without-the-third-seat.md).

## Where it goes beyond the rule of two

If both other machines are *heard* to have lost their seats, a living replica goes on without a vote, and seats
them anew. Without storage that is any two restarts. etcd's record is then the only guard, so it is not written
over an etcd that is behind.

## Limits

- One holder of an answer goes back in time, and the other can't be asked: [the cold start's entry](a-cold-start-without-the-third-seat.md#what-is-left-is-a-limit) has the exact cases.
- A machine is put back with its memory, and hears none of those who heard it last. Both of a pair that are reverted together answer until the third seat's next word, and for good if they are cut off from it.
- A seat that is listed and not yet taken is lost by a restart. If a second disk is wiped within those
  milliseconds, the service needs an operator (seed 481).

## The bugs that this closes

Each is shown by what clients see.

| bug | test |
|---|---|
| 83 | `StaleBackupThatReachesOnlyTheArbiterStaysSilent` and its siblings in [lost_record_test.cc](../src/protocol/roles/lost_record_test.cc); `test_old_states.py` |
| 29, but for the limit above | `RevertedMachineTest`, in the same file |
| 960 and 1170, likewise | The tests of late spares, and of a late keeper, in `test_late_disks.py` |
| 378 | The scripts `record_lost_as_disk_is_struck` and `record_lost_while_one_disk_counts` |
| 1021 | `SlowEtcd.test_and_is_in_time_with_storage_too` |
| 1104 and 1140 | `OrAsItsBackupRebootedInAnOutage` and `OrAsItsBackupStoodStillJustAfterAShortOne` |

Bug 142 stays. The study had ended it by taking etcd out of a takeover. Here etcd is still the arbiter, so a pair that is waiting for its login can't take over, and rightly says so.

`src/io/etcd` lost its look at etcd's log, its inspections, pings, tallies and side keys. Commands still ask each endpoint what it recalls, since a member that has strayed may be all that knows of a living replica.
`KeptRecord` stays too: without storage it is all that a restarted machine remembers.

## What is left

- The simulator has no fault that puts a machine back with its memory, and no record without seats. `RevertedMachineTest` does the first with real `Node`s.
- Two wiped seats beside one that has only its disk or its tail need `--revive`, though that may have everything.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Seats

Nothing rests on etcd's memory. The record names three *seats*: the two replicas, and a spare or a keeper. [`Seats`](../src/protocol/seats/seats.h) lasts through all roles, and exchanges a [`Word`](../src/protocol/seats/word.h) with each other machine.

1. An epoch takes the synced promises of two seats, and a seat promises each epoch once. Only then is the record written.
2. A seat [votes](../src/protocol/seats/voting.h) only for a state that is as late as all that it holds, or knows to have been cleared: its *floor*. Two seats hold each cleared commit, so the winner has all that clients were told.
3. A seat can't tell whether its disk has been put back. So after a start it takes no part until it has heard both others. If it has heard only the record's holders, it may vote, unless etcd has gone back, or is far ahead of their disks: [the journal](a-cold-start-without-the-third-seat.md) has the limit.
4. The primary [changes one seat](../src/protocol/seats/seating.h) at a time. The newcomer takes it, and the floor, once two of the three earlier seats have synced that record.
5. A replica of a pair may have been put back with its memory a moment ago, so [its partner has a say](a-vote-waits-for-the-partner.md) if that is heard. A primary that is well goes first, once it has checked a digest of all that its backup may have released.

So all records of a service are in one order. `ArbiterSession` takes up any that is later than its own, and with a second seat's word writes its own over one that is earlier, or missing.
Only an operator can break that order, so the record names [the last fork](an-operators-word-is-for-one-state.md). A replica whose state is beyond that keeps it, and stays silent.
