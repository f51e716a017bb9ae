# The changed tests, read by others

Three models that had written none of these changes read them for strictness. Nothing was run for it.

## A second reader's check of the simulator, the models and the protocol's tests

It covers the changes since 94e9f9b8, by reading. Nothing was run for it.

### Changed tests

| change | verdict |
|---|---|
| A script's mark must match its whole complaint, where a prefix did | Stricter. A planted bug proves it. |
| Marks of bugs 177, 222, 318, 323 to 325, 338, 451, 474 and 476 removed; 600 storms again; a named complaint for `early_input_fed` | Stricter. |
| Bugs 149, 250, 322 and 377 share one complaint, 326 shares 217's mark, and 412's takes any wrong reason | Bearable, since each holds only for its own scripts. |
| The mark of bug 483 excuses "P7: serves from a disk that is too old" | **Objection.** Its own entry says that the check's fault is not proved, yet it is listed as harmless. |
| `primarys_own_queue` excuses bug 481's complaint with no mark | Bearable. Its planted bug is still caught. The excuse must go with that bug. |
| `window_ends_before_claim` replaced by `overtime_not_awaited` | Sound. The margin that it shortened no longer decides anything. |
| `welcome_never_lapses` now plants two mistakes | Sound. `WelcomedSpare` still catches the first alone. |
| Six other patches follow moved lines | The same mistakes. |
| pairing.pml: `pair_may_yet_form` | As strict, but it proves nothing of rule 25. With one faulty machine it is always true, so the model assumes that nobody goes alone. The two new mutants change only that assumption. |
| The oracle lets a founder win epoch 1 twice | Sound: only if nothing was released, and there was no backup or disk. |
| The simulated operator brings a silent member of etcd back | Sound. It is the documented cost of bug 325's fix, and needs both machines' notes. |
| A session that crashes the server may be reset | Sound. Any other reset still fails, as `whole_turn_convicted` shows. |
| With crashing requests, a link's control lane always ends first | **Objection.** Real lanes are separate connections, and one lost segment reverses their order. That race is now untested. |
| A run whose writer hung skips the check of needless partings | Wider than its reason, which allows one parting. Only the new scenario is affected. |
| Half of the builds that exit do so once ready; a parked guest protects no page; a new check of rule 21 | Stricter, or nearer to the real thing. |
| `DiskRollTest`: the last disk stays after a failure | The old test demanded bug 624. |
| `CrashSuspects` is left out of `WrongLengthIsRefused` | Sound. It has a tail now, and a cut one is tested in crash_trial_test.cc. |
| crash_trial_test.cc is rewritten | Stricter, but **one assertion is lost:** that no turn is given while a checkpoint is awaited. The new helper never asks then. |
| `core_not_tracked` also drops that core's stray pages | Sound. Their sweep would repair the planted mistake. |
| A failing seed is kept as `crawler_goes_late`, and marked | The mark takes only that complaint. No limit was changed, and bug 830 stays open. |
| The marks in the protocol's unit tests | Each wraps only its own bug's assertion. |

### Older loosenings

| what | verdict |
|---|---|
| Marks by prefix; 200 storms | Both have been put back. |
| Seeds from a hash of the sources, and a failing one left to its script | Sound now that marks are narrow. But an edited comment still draws new seeds, so keep each failing seed's script before any edit. |
| Bug 251, the clock's check, the partner's testimony and the far neighbour's ARP, all mended in the simulator | Sound. Each corrects the model, and the first also removed an excuse. |
| `false_alarm` passes for no known cause | Not shown to be fixed. Its script is still demanded to pass. |
| "No evidence was left" | Sound for a stale replica: it is bug 83, and never excuses a single fault. For an old disk it should be narrowed, since any earlier restart of the arbiter is enough. |
| No limit on a hold while there is a standby | Sound. The 2 s bound still applies. |
| No limit on a stall after a blackout, and up to 12 s set aside for each fault | Sound as patience. So the simulator doesn't check the promised time of return. |
| A gap is excused at each join with storage | Should be narrowed to output that waited for a sync. |
| The operator restarts a standby | Sound. It is confined to bug 250's case, which has a marked script. |
| A machine that is asked to stop may end if its intact disk counts | Sound. |

## Review of the changed system tests, guest tests and tools

By a reader who wrote none of them. It covers each change since `94e9f9b8` that removes or alters a line, and each `known_bug` mark there. Nothing was run.

| change | verdict |
|---|---|
| The runner pins each test to its cores, and simulates beforehand. Heavy writing runs alone. | As strict: no limit or load changed. But tests no longer meet crowding by chance. |
| A mark no longer excuses a checking load's wrong answer or reset. | Stricter. |
| `run` without etcd must wait, and say so once. Go is no longer refused. An archive brings its own command. | The old tests demanded bugs 607 and 649, and a refusal that has gone. Other refusals take their place. |
| Half way through turning storage off, an obstacle does in place of `protected`. | The old wait demanded bug 624. Load and limits are the same. |
| A large guest's hidden write must be in the very next cut. | Stricter. |
| The test of instructions that only load is gone. | So is that code. |
| `gateway` for `witness`; helpers split in the tests of revival, the input log, hung threads, missed writes and names; the audit drains its load's pipe. | The same checks. |
| Bug 144's mark is gone. Churn's target is 5 ms, from 25. | Stricter. |
| Marks of 136, 226, 648, 154, and 82 in test_crashes.py | **Too wide.** 136 excuses requests that are never answered, 226 a pair that is never protected or never answers again, 648 any failed deploy, and the last two a wrong count. |
| The loads beside the marks of 67, 69 and 146 | **Too lax:** they may fail, and resets go unchecked. |
| All other marks | Each holds one assertion, about its own bug. |

| older loosening | verdict |
|---|---|
| System tests default to no storage. | **Put back,** at least for switchovers, warm spares, last copies and old states. Those never run with the product's default. |
| The marked tests of 81 and 82 were deleted. | They are back. |
| Heavy writing: `guest_timeout_ms=900`, and a wait of 60 s | They step round bugs 225 and 227, which have marked tests. Remove them with those fixes. |
| Storm tests have the whole machine. | Sound: the bound is the same, and crowding has bug 136's test. |
| Deploy tests wait out clients' backoff. Outage tests raise clients' tries of ARP. | Sound: both are the client's own timers, in outages that no bound covers. |
| A rollback test cuts etcd, and doesn't restart it. | Sound: the old one needed a takeover that a backup may rightly put off. |
| Bug 146's assertion | It was made strict again. The mark stands for an open bug. |
| The settlement test allows 60 s with storage. | Sound: that is the time for 1,000 answers in turn, and each still has 2 s. |
| The audit dates only waits of over 2 s back to an outage, and allows twice the outage. | Sound: a shorter wait breaks no bound, and the limit follows from a client's doubling timer. |
| The audit adds 2 in telling a keepalive. | Sound: that widens its position, and its ACK must still match exactly. |

**Since then,** up to `21e1de43`: the marks of 136, 226 and 154 have been narrowed, but not yet those of 82 and 648, and the three loads check resets. One test follows a log's new wording, and is as strict. Not judged: the fall of `sim_storms` from 600 runs to 200.

## What was done about the objections

| objection | now |
|---|---|
| The marks of 82, 136, 154, 226 and 648, and the unchecked resets | Narrowed. The third reader found that the first try for 226 had doubled a join's limit, which was put back. |
| 483 excused an old disk | That failure is real, and is now under bug 211. |
| The crash trial's lost assertion | Put back. |
| The model assumes rule 25 | Its README says so. It is not mended. |
| The order in which a link's lanes end | Any order again: see [bug 940](bugs/940-a-crash-went-round-the-machines.md). |
| The oracle's two wide excuses; system tests without storage | Not mended. |

The third reader also found `core_not_tracked`, `test_late_disks` and `test_old_states` as strict as before.

Two later changes were read by a fourth. `test_twins_with_different_arguments` demanded bug 651, and now demands that such a joiner takes over under load.
The new test of bug 600 failed once on crowded cores, by [bug 700](bugs/700-a-failed-join-costs-a-spare-its-warmth.md), so its check of the sound machines is now marked for that. It still demands that those two form the pair.
