# Models of keepers, and the joints that they found

A study from outside testing came with a Spin model of three seats, logs and tails (`spec/keepers.pml`). It had no etcd, no seat that goes back, no service without storage, no switchover and no fourth machine,
and it did not show that two sound machines can go on. Those are where the design meets the rest of the system.

## One model, or three

One model with all of it would not have fitted: a snapshot alone multiplies the states by about twenty. So `seats.pml` has authority with every copy whole, `keepers.pml` has what a copy consists of on disks,
and `memory.pml` the same in memory. The two data models need no etcd, since etcd only ever refuses a step.

| search | states |
|---|---|
| `keepers` | 4.7 million |
| `keepers_in_memory` | 1.0 million |
| `seats`: each machine may restart once | 0.7 million |
| one disk goes back | 0.3 million |
| the same, and each machine may restart once. This was run once, and is not among the tests | 13 million |
| a fourth machine, two seatings | 1.2 million |

## What was wrong in the first rules

The rule was "a seat that has restarted helps to begin no epoch until it has heard both others, or the rule for a cold start is met". Each of these is a trail that Spin gave, or that reasoning gave and a mutant then confirmed.

1. **Keeping is as dangerous as voting.** A keeper whose disk was put back takes a deposed primary's commits. So a seat in doubt does neither.
2. **Hearing is not enough.** A keeper that was put back hears both others, is then sure, and elects the loser whose lack it has forgotten. It must take a floor from what it hears.
3. **A vote under the cold rule made the seat sure.** After one failed claim it elected the empty third seat.
4. **A forgotten vote was still on its way.** K votes for B, B stalls before its swap, K's disk is put back, and K goes on with P in the old epoch. B's swap then lands. So a cold start always changes the record, and a swap expects the record from before its vote.
5. **A deposed primary edited an old record** until the cold rule passed. So each change of the record needs a second seat.
6. **A keeper that the record doesn't name** is not awaited in a cold start, so one disk that was put back serves an old state.

The code seats a newcomer with a floor, and not with a first commit, which needs no tail. Putting that into the models found three more.

7. A confirmation from the wiped disk was counted after its successor had been seated with a lower floor.
8. A primary that had voted for its successor released a commit that had been confirmed before, after the newcomer had its floor.
9. A primary that has just won from its voter's log has cleared nothing, so its own floor is too low for a newcomer.

## Wrong guesses

- **A veto by epoch** (no swap over a record that is later than both promises) looked necessary, but once the record names every holder, nothing needs it.
- **Holders that each log names** looked needless for the same reason, since their mutant wasn't caught where the keeper goes back. Without them the search with an old disk failed: a claim's record stops naming the loser before the voter holds anything.
  The code has no such names, but its votes carry a floor, so the model now has that. It took the floor both ways.
- With those floors, the mutants of 3 and 9 are no longer caught, and are gone. The model's floor is exact, and the code's can lag by a heartbeat, so both rules stay.
- **A search that held proved nothing, once.** With one answer in all, a stale primary could never give a second, so the fork's assertion was never reached. Every mutant passed too, which is how it showed. Now a primary can always repeat.
- A guest took its new epoch's rank with the vote. A claimant that then lost the swap outranked the winner's commits. The rank rises with the swap.

## What stays a limit

The keeper and etcd may be on one machine, and go back together. If the snapshot is from a time when the keeper kept for P, and B has since served from that tail, then P and the keeper see exactly what they would if B were dead.
To refuse that would mean never going on with two seats after the keeper has restarted. But P can see that etcd has forgotten its writes, which [leaves only a snapshot of its last moment](a-cold-start-without-the-third-seat.md). The two `limit_` tests show what is left.

## Not modelled

Liveness is a property of each state (a claim and its swap are possible), and not of runs: that rivals don't duel for ever rests on timers, which the simulator checks.
A machine that is put back with its memory, and the input log, are in no model. A seating is not searched together with a disk that goes back.
