# Tracing the fresh seeds that still failed

**Problem.** About one fresh seed in 1,500 to 3,500 failed. That could hide a loss of data, and it made `./run test` fail by chance. A reviewer had also found two checks weakened.

## Three old failures of P6

The three that [had not been traced](simulating-pairs-and-disks.md#fresh-seeds-after-the-redesign) were replayed with a build of `e6a658a`. In each, a recovery took a flaky arbiter's read for the answer to its claim, which had been fixed since. The disk still had the state.
Their scripts fail with 17 of 180 seeds at that commit, and with none at `ac467c7`. They are in `claim_misread`.

## Two checks, made strict

**A standby that is asked to stop** had been excused from P6 altogether. It now needs a living primary or an intact disk, and that at once showed a loss of data.
With `when_alone = "pause"`, a primary put out a backup that was stopping, and its own guest died as it did so. The standby took the eviction itself for a sign of life, and ended with the only state.
It now ends only once somebody has written the record between two writes of its own. The script lost the state with 194 of 200 seeds, and now with none.
A primary that dies in the last 0.1 s before the standby ends still takes the state with it, as one that dies just afterwards does. The check has no excuse for that, so a fresh seed may show it.

**The simulated operator** had restarted any standby that asked for help. Without that, 3 of about 31,000 seeds never recovered, which is [bug 250](bugs/250-a-standby-that-distrusts-etcd-never-rejoins.md).
The operator now does so only in that bug's conditions, and only after rule 21 has been checked for 5 s.

## A try passed for a diagnosis

A backup whose link had a blocked lane took over, because its primary was left out on trial. The record called that primary sick, so the spare did not summon it within the window. The faulty machine went alone, against rule 20.
A try no longer marks anybody as sick. The script failed with 74 of 200 seeds, and now with none.

## A far neighbour passed for a full network

Seven scripts stalled a client or lost a backup while the primary wrongly said that the network was full, which turns the search for broken paths off. In each, a client 20 ms away stood in for the gateway, and the shortest round trip to it had been measured too short. There were two causes.

The first was the simulator's. That neighbour answered a backup's probes in 0.2 ms, and all other ARP in 38 ms. It now answers all ARP late. Answering all of it early would have hidden the second cause. Four scripts failed with 526 of 800 seeds, and now with none.

The second was the product's. A duplicate of an ARP answer passed for a quick answer to the next request, and from then on each request was given the answer to the one before.

| seeds that fail, in % | `backups_broken_path` | `mute_backup` | `lossy_client/2` |
|---|---|---|---|
| the distance is the longer of 2 answers (100 seeds) | 31 | 19 | 6 |
| the longest of 16 (100 seeds) | 10 | 4 | 0 |
| the longest of 8, and no request follows another within that distance (300 seeds): chosen | 0 | 0.3 | 0.3 |

The last failure of `lossy_client/2` was [bug 220](bugs/220-a-stored-reset-acknowledges-too-much.md). That of `mute_backup` was not traced, so its test keeps its mark.

## What was left

Over 52,000 more seeds had four failures, and each has a script.

| script | what |
|---|---|
| `spare_beaten` | The faulty machine restarted and beat the warm spare to the place, so the primary forgot that spare, and later went alone. It now goes on counting on a spare if it enrols the machine that it had put out. |
| `failed_card` | Bug 9, with the default timing. The spare had not been fed in the half second since the pair had formed. |
| `joiner_on_thin_link` | [Bug 178](bugs/178-a-thin-link-stalls-three-machines.md): every link was slow, and four tries at pairing took 2 s. |
| `distrustful_standby` | Bug 250, with three machines. |

Two older failures no longer show. `three_blackouts` had outlasted a run's patience, before blackouts were allowed for. `false_alarm` passes with 4,000 seeds, and its cause is unknown.

The next 8,000 seeds had one failure, now in `joiner_after_forgetting`. Beside a rollback, a joiner took its own primary's going alone for another history, and asked to be restarted. No record of that primary's epoch is now a rival to a joiner.

## A late answer's version was ignored

The next 6,000 seeds had one failure, of P5. A replica kept the version from an answer of etcd's only if it held or adopted that answer's record. So it learned nothing from an answer that it no longer awaited, if that showed a later record which still named it.
When etcd was then put back to a snapshot, it wrote its old record again. It now keeps the version of any answer from the same restoration. The two scripts in `late_answer` failed with 12 of 600 seeds, and now with none.

## Three more seeds

| seed | check | cause |
|---|---|---|
| 93045936424271 | rule 20 | [Bug 222](bugs/222-a-standby-is-not-taken-back-when-the-spare-dies.md). A backup was put out for its full disk, and the spare was destroyed 5 ms later. Its script is in `spare_dies_in_pairing`. |
| 220623431794978, overloaded | clock | The oracle's. A new primary's clock is behind by as long as its last stamp waited in the queues, and the check allows that. But it measured the queues at the takeover, when they had drained from 120 ms to 11. It now takes the wait of what arrived last. The script is in `takeover_as_queues_drain`. |
| 4400795 | P6 | [Bug 221](bugs/221-a-forgotten-claim-costs-a-second-load.md). Its commit had not been kept, so the simulator was later built for each, from `4c0ccdbe` backwards. The seed fails at `5d42b899` and `ab4828ec`. After a blackout b loads its disk and its claim is written, but etcd forgets that as it answers. Two seconds later b takes the refusal of its next try for another machine's write, and discards the guest that it had loaded. It had released nothing, and its disk was unharmed. |

## A witness at an old copy of etcd

One of the next 20,000 seeds never recovered from a power cut (bug 320). One machine briefly read an old record from a stray copy of etcd, and testified that its disk was ahead. Beside that it showed the latest record that it had ever seen.
The other machine took that to mean that etcd had forgotten an epoch, and waited for an operator for ever. Nothing was lost. A disk is now called ahead only of the record that the testimony shows.
The script in `witness_at_an_old_copy` failed with 11 of 100 seeds, and now with none.

## A merge lent a sound ACK to forged bytes

In two of the next 25,000 seeds the server read bytes that no client had sent (bug 321). One ran a request that nobody had made, and the other stalled its client for good.
A forged segment had the right sequence number and a wild ACK, for which the guest would have dropped it. But it waited in `InputQueue`, where the client's next ACK was merged into it.
Two segments are now merged only if their ACKs are within 64 KiB. The scripts are in `forged_bytes_merged`, and each fails with only about one seed in 100, so the queue has a unit test too.

Another of those seeds failed P5 by the oracle's mistake. It looked every 10 ms whether a partner was silent, and that one had testified in between that it had got no further than putting the other out. The oracle now also looks when such a testimony comes.
