# Planted bugs after keepers: aim them, or give them to a unit test

**The problem.** Keepers changed what each seed means, and a seed now takes about 100 ms of a crowded core, where it took 20. About half of the planted bugs had not been seen to be caught since. One that a single lucky seed catches is missed after the next change, and a long search costs the gate minutes.

So each of 113 searches ran for 20 s of one core, or until its fourth catch. 20 caught nothing, one no longer compiled, and about as many caught too seldom. All figures are from a machine whose load was about 100.

## Wrong verdicts no longer lose the state

Ten bugs make a sick machine put its sound partner out, and expected that to lose the state when the sick one dies. A keeper now saves it.

| try | result |
|---|---|
| A check of the verdict itself | It caught two of the ten. |
| The same, where the failed card still reaches the keeper | It catches all ten, nine of them within three seeds. |

The simulator's failed card had cut every link, so its machine could get no vote, whatever it believed. **The rules of `CrossCheck` and the hairpins therefore matter only where a machine loses its partner and its clients, and keeps the third seat.** That bears on whether they can be deleted.
The check applies only where a script asks for it. With a spare a primary may rightly try another pair, and its rate of false alarms in free seeds was measured only as none in 300.

## Aims

| bug | in free seeds | aimed |
|---|---|---|
| `broken_path_ignored`, `false_protection`, `mute_backup_trusted`, `unread_heartbeat_believed`, `held_up_backup_dropped` | 0 to 2 catches in 20 s | nearly each seed |
| `replay_skips_gaps`, `surge_blamed_on_backup`, `version_before_lines` | 0 or 1 | about one seed in ten |
| `alone_before_lease_ends` | 0 | 0, with five kinds of fault |
| `replay_includes_repeats`, `signal_confirmed_while_pairing`, `shadow_ends_with_guest`, `disk_keeps_no_way_back` | 0 or 1 | 0 |

The last five now name a unit test. For the first of them there was none: the backup must miss its dismissal within the last 40 ms before the verdict, so the new test cuts the channel at each moment in turn.
The price is that the simulator's checks `signal` and of a replay's length have no planted bug.

## Rules of keepers that had none

A lone primary's lease from the arbiter, and from a second seat. That a claimant first hears the arbiter. That `protected` needs the third seat. The bound on a tail, and that on a keeper's disk.
No test at all failed without the bound on a tail, and only unrelated ones without either lease. Each has a test now.

The seven aims that had lost their bugs became tests. `nobody_is_left_to_tell` at once found an outage, in which all three seats had promised an epoch whose record the arbiter had lost.

## What fresh seeds found last

None of these was fixed then. The failure of P2 [has been traced since](a-revival-outlasts-its-epoch.md).

| run | what the trace shows |
|---|---|
| `sim_crashing_requests`, seed 274297382938598 at `71ed1d89` | **An outage, with nothing lost.** The backup's disk has failed for good, and then the primary's guest dies. The backup has both votes, and can't sync its own promise. The other two hear a backup, and wait for it. It should say that it makes way, as a primary does. |
| `sim_overload`, seed 274297382938937 at `71ed1d89` | The network has been full for 2 s as the record names a new primary, which has yet to hear of that, and so doesn't say `congested`. |
| `--set restarts=true --set stores=true` with overlapping faults, 2 of 400 seeds, just before `d96fc5f5` | In 222911105990894 a restart, a loss of power and a wiped arbiter leave the one machine with the state waiting for etcd. In 222911105990977 an operator revives a server that has just been restarted, and the check of P2 fails. That may be the simulator's taking the new server's ledger, but was not traced. So `sim_restarts` has only single faults. |
