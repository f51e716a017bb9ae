# A review of the keepers' tests: what is no longer caught

The reviewer is a model that wrote none of this. It only read, and ran nothing, so **no find has been reproduced**. Each should first become a failing test.
It compared the tests of `bcdbb459` with those of `3521a23c`. Code is under `src/protocol`, and `test_*.py` under `tests/system`.

**Some tests did become less strict.** Behind finds 1 to 4, today's code does what a deleted test forbade. Each takes several faults or an operator's word. No loss was found with one faulty machine and no operator.

## The code now does what a deleted test forbade

Finds 1 to 3 have since [been fixed](an-operators-word-is-for-one-state.md), and 4 is a limit with a test.

### 1. A stale replica serves by itself beside two empty machines

**An old state, in silence.** Fairly sure.

`roles/lost_record_test.cc` had `AMachineThatWasWipedVouchesForNothingHoweverOftenItRestarts`. Its successors stop one step short: `NorDoesItServeBesideAKeeperThatHasLostItsDiskToo` leaves the primary's machine off,
and `NorBesideMachinesThatHaveKeptOnlyTheLaterRecord` wipes nothing. `test_revival.py` wipes etcd, but leaves the machines their records.

1. The backup is paused. The primary and the keeper go on answering.
2. Both come back with empty disks, and etcd is put back to before the pause.
3. The backup wakes, and etcd names it. `needs_vote()` (`seats/voting.cc:125`) lets a living replica do without a vote if both other seats are vacant. It serves, with its connections.

That those answers are lost is a limit. That an older state serves with no operator breaks rule 17 and P6. The README says that this can happen only if one of the two holders has gone back, and here neither has.

**Least fix.** Add `pair.restart('A')` to the first of those tests. Then waive the vote only for a replica that was in touch with a second seat until just before both fell silent, or else ask an operator. Failing that, name it as a limit.

### 2. A disk that has served alone can be put back unseen

**An old state, in silence,** after `serve-alone` and one fault. Fairly sure.

`test_late_disks.py` had `test_so_a_sole_disk_that_has_lost_only_its_last_answer_does_not_serve`. With it went the oracle's "sole disk could lose unseen", and the planted `sole_disk_unnoted` and `slow_arbiter_not_awaited`.
The successor gets the answer back from the keeper. But a sole disk still exists, after `serve-alone`. No test puts that disk back, and the simulator never gives the command.

That record has one seat, so `needs_vote()` is false, and the floor is on the same disk. After a restart from an older copy of that epoch the machine serves by itself, with its connections, though etcd is sound.
The command warns that the answers are lost if the machine is destroyed, or if etcd goes back. It doesn't warn of this.

**Least fix.** Run the old test after `serve-alone`. Let a recovery from a record with `serves_alone` take an operator's word again, or else name it as a limit and in the warning.

### 3. A revived standby makes the replica with the latest state throw that away

**The last copy of confirmed answers goes,** on an operator's word. Sure of the logic.

`NoStateIsDiscardedForARecordOfAnotherBranch` (`roles/lost_record_test.cc`) demanded that the winner keeps its guest if the replica that it left behind turns up in a later or revived record. `OtherHistoryTest` has only other lineages.

The record now names the loser as standby until a backup joins. So if that is revived while the winner is cut off, `was_partners` holds in `meet_later()` (`seats/arbiter_session.cc:187`), and the winner adopts the record and gives its state up.
A `serve-alone` on a stale replica keeps the restoration's number, so its record, if later, passes as `is_by_seats`.
Both commands do warn of the loss. But the comment there says that an operator's word shows nothing, and the runbook that such a machine has kept its state "in case you need it".

**Least fix.** Bring the test back. Take a revived or `serves_alone` record for a rival's if this replica is a primary that has released since it put that machine out.

### 4. Two machines can answer at once beside a forked etcd

**Two histories,** on an operator's word. Fairly sure.

The four `RevivalAtACopyTest`s, of which one was an expected failure, and `LonePrimaryThatHasHeardARevivalAnnounced...` have no successor. They demanded that a replica which hears another announce the service's address stays silent.
Nothing heeds such an announcement now (`egress/egress.cc:112`). A revival alone is safer than it was, since it needs a second seat. But after `serve-alone` at a copy of etcd, on a machine that reaches only that and the clients, the other two take over at the original, and both sides answer.
`test_upkeep.py`'s `test_a_backup_that_alone_has_moved_to_a_copy_of_etcd...` has no operator, and has also dropped its demand that such a pair is not `protected`.

**Least fix.** One test of that case, which demands one speaker, or shows a limit that the README names. Its words on `serve-alone` speak of lost answers, and not of two speakers.

## Less strict, and no fault was found behind it

| | where | what it no longer catches | least fix |
|---|---|---|---|
| 5 | `tests/sim/arbiter.cc`, `heed_limits()`: "a voter's disk and the arbiter went back together" | It excuses any stale living replica, and ends the run with every check off. The model's limit is only a replica that has seen no write since the snapshot, or a claim under way. This is the default layout, with the keeper on etcd's machine. `memory_by_hearing()` has the rule, and unit tests hold it | Excuse only those two cases, and only while the other holder is silent |
| 6 | The same: "the arbiter forgot a revival, of which two seats had not heard" | It never looks at who had heard. So a seat that forgets a revival passes. The excuse that it replaced needed signs, and a run that passed with its patch | Demand that neither claimant nor voter has held that record. Print how often each excuse is used, and bound it |
| 7 | `tests/sim/faults.cc:169` | The limit on stalls, and rule 8's on holds, are off for the rest of a run once a fault strikes while the pair isn't protected, if that is on the primary or the run has switchovers. The reason given is "before the pair is first protected", but `Faults::was_protected_` is the present status. So faults that are aimed at a switchover's steps may escape P3 | Use the oracle's flag of that name, which stays set |
| 8 | `test_late_disks.py`: the three users of `go_on_beside_a_hung_disk` (bugs 1100 and 960) | A hung disk can't promise, so no second answer leaves, and the old disks are the latest. They would pass if the spare were never awaited. So no system test has a spare that etcd's snapshot lacks and that alone knows better, but for the one of bug 1170 | Use `copy_disk` and put it back, as `go_on_with_only_the_spare_knowing` does |
| 9 | There, `test_so_does_the_restoration_of_a_lost_record` and `test_and_by_a_restoration_though_it_was_cold`; the deleted `record_from_disks_test.cc` | Neither runs `restore-record` any more. `--without-silent` asks for no confirmation and keeps connections, and only its success is tested. `lacks_only_bystanders()` has no test. It reads right | Demand the plain command's refusal in both. Test that the option is refused if a holder is silent, or a floor is ahead |
| 10 | `test_old_states.py`: `test_create_waits_for_the_living...` and `test_create_is_refused_beside_a_pair_whose_record_was_wiped` | They accept "has a record already", which comes before the census. Two seats put the record back within moments, so `create`'s wait for the living could be deleted | Lose the replicas' swaps with `WithoutWrites`, and demand "is not lost" |
| 11 | `test_sick_machines.py`'s two slow cards, `triage_test.cc`'s two `OnOneEthernet` tests, and `test_heavy_writing.py`'s long computation | Bugs 107, 9 and 225 are still open, and the known issues say that these tests are expected to fail. No test has any of those marks now. The new demands on data are good, but nothing shows the stall or the needless failover. `lose_when_slow` passes if the pair never parts | Keep them, and put back a marked demand on the stall or the verdict |
| 12 | `test_old_states.py`: the two users of `assert_no_old_answer` | Five seconds of silence pass, and nothing is healed afterwards. So a service that stays down passes, and so does an old answer that comes later. They used to demand that the loss was noticed | Heal, and demand the next number, as the helper of that name in `test_late_disks.py` does |
| 13 | `test_late_disks.py`: `test_nor_does_an_old_copy_serve_beside_an_empty_disk...` | **Its timing was eased.** Bug 211's mark went, and a sleep of 1.5 s came. `test_at_least_if_the_copy_shows_that_etcd_was_away`, which passed with none, is deleted. The README's limit is half a second | Sleep 0.5 s |
| 14 | `test_pair_rule.py`: `test_either_replica...if_both_other_machines_die` | **Its storage changed** from none to the default, which `TwoSeatsAreDown` in `test_keepers.py` has too. Without storage, the waiver of find 1 is what brings the service back | Run both |
| 15 | The deleted planted bug `stuck_guest_given_up`; `test_without_storage_it_keeps_the_state_even_of_a_guest_that_is_stuck` | That mechanism lives on, as `guest_is_needed()`. The system test no longer compares the guest's process. The oracle's `is_overtaken` accepts any tail of the epoch, whole or not | Plant it again there |
| 16 | Ten scripts that pinned `alone_when_overloaded = true`, among them three of `joiner_on_thin_link` and two of `late_claim` | With that setting went the writes that no pause of input stops. Nothing shows that these scripts still part the pair, and `late_claim` has lost the mark of bug 178 | Have each demand the parting or the join that it is named for |
| 17 | `test_input_log.py`: `test_the_status_says_that_it_serves` | **It asserts nothing.** It forbids "reach the disks", and the note now says "reach two machines" | Change the words, and demand `serving` |
| 18 | `test_freed_memory.py`: `test_a_primary_that_alone_is_short...` | It forbids a line that is logged only after `serve-alone`. It used to forbid dropping the backup for want of memory. The state is still checked | Forbid that parting again |
| 19 | `test_power_cuts.py`, in `Stopping`: the epoch after `abreast stop` and a start | "One more" became "greater", so a takeover during the stop passes | Demand that the next event of the history is the recovery, as `test_restart.py` now does |
| 20 | `keeper=True` in all of `WarmSpare`, and in tests of deploys, restarts, bad disks and upgrades | They have four machines, and `init` writes no keeper for three. For one, bug 1110's restart beside a dead spare is no longer run on three | Run that test and one of `WarmSpare` on three, with `wait_paired` |

## Changes that stand

- **Bug 154's two expected failures.** The argument holds: in each pair of runs a rule sees the same, and must be wrong in one. The three new tests demand what the README now promises.
- The other 23 deleted planted bugs and excuses were of mechanisms that are gone, to judge by their headers. Forty new ones aim at the seats and the tails.
- `Holders::check` and `check_has_all` are stricter than what they replace, but for find 2.
- The rewritten tests of `test_arbiter.py` and `test_disks_without_record.py` have the same faults, under a checking load or a counter.
- Many planted bugs got more runs or an aim. That eases no test of the sound code.

## Not read

- The Spin models, beyond their README and their list of tests.
- The planted patches' bodies, with a few exceptions, and the new scripts.
- `tests/sim/keeping.cc`, `restarts.cc`, `link.cc` and part of `overload.cc`; `tests/support`, the fuzzers and the alerts' tests.
- Of the unit tests, `lost_record_test.cc` and the changes to `node_test.cc`, `switchover_test.cc`, `triage_test.cc` and `controller_test.cc` were read. The others, deleted or changed, were judged by their tests' names alone.
- Most of `test_keepers.py`, which is new. Of the product, only what the finds name, `roles/recovery.cc` and most of `seats/`.

## What became of finds 8 to 20

One of the stricter tests found a bug: see find 10.

| | now |
|---|---|
| 8 | The three tests put the backup's disk back, so only the spare knows better. A snapshot of etcd from the very last moment is [a limit](a-cold-start-without-the-third-seat.md#what-is-left-is-a-limit), so that test takes it 0.75 s before. The hung disk keeps one test, which demands that no answer leaves. With `restarted_seat_votes` planted, an old disk serves, and bug 1100's test fails |
| 9 | Both demand the plain command's refusal, and that it names the spare. `--without-silent` must be refused beside a silent replica, and beside an old and an empty disk. `WithoutSilent` in `record_test.cc` has each clause of `lacks_only_bystanders()`, and two planted bugs aim at it |
| 10 | Both demand "is not lost". `WithoutWrites` would have lost the notices too, so `WithoutRestoration` loses only the write that puts a missing record back. **One then failed,** as told below |
| 11 | The marks of bugs 9, 107 and 225 are back, beside the demands on data. Under an overlay bug 107 no longer shows, so that test demands the right verdict with no mark |
| 12 | Both heal, and demand the next number, a protected pair, and the number after that |
| 13 | It sleeps 0.5 s. The deleted test with no sleep stays deleted: it demanded what the README now calls a limit |
| 14 | It runs with the default storage and with none |
| 15 | `stuck_guest_given_up` is planted again, and `tail_passes_for_whole` is new. A second system test compares the guest's process, beside a keeper that has room only for a tail. It does so before the primary dies, since a standby may then load that tail into a new guest. The oracle's `is_overtaken` is as it was |
| 16 | A script may have a line `# Reaches:`, and these ten do. Seven part the pair, in each of ten runs. The other three must reach the slowing of the guest or of its input, since load may no longer part it. `full_network_misnamed/silence` parts only by its kill, and is never `congested`, so it may no longer be near its bug |
| 17 | It demands `serving`, which no change of words can empty |
| 18 | No event of the history may have memory for its reason |
| 19 | The history's next event must be the recovery |
| 20 | Bug 1110's test runs on three machines again. `WithoutAKeeper` is new: on three, with the default storage, the spare takes either place as warm |

### Without storage, `create` overlooked a living pair

A machine that finds etcd without its record leaves a notice there, so that `create` on a machine with a new disk knows whom to ask. Since keepers, only the machines of a stored service did so.
A pair without storage showed itself only by putting its record back. That takes a second seat and a write that arrives, and usually comes so soon that the eased test passed.
With that write lost, on a routed network and with no keeper in the file, `create --yes` wrote a new record beside the living pair, against rule 18.

Now each machine that has a state or a commit leaves the notice. A fleet's machines still leave none, since `create` asks its agents.

### A spare whose guest couldn't start filled the log

A spare that keeps commits outlives a guest that can't start, and started the next at once: 35 times in 3 s on a crowded machine. After 16 exits in a row the main loop now tells it of the next only 30 s later.
A pause in `Spare` would have left the loop spinning on the dead guest's descriptor. And a pause under 20 s would have kept other seats waiting for this one's load for ever, since each new guest begins that wait anew.
So if the service is down and such a spare goes first, the others should wait for it for 20 s. That is by reading: the test has only the pause, and that the spare goes on keeping.
