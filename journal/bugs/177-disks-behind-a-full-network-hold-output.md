# Bug 177: with storage, a full network holds output for over a second

Found by: the simulator, in 1 of 1,200 overloads.

**How it shows.** Both replicas' networks get 1.05 times what they carry, behind queues of 300 ms. After 1.7 s some output has waited for 1 s, and the backup has not been put out, against rule 8. Nothing is lost. The script fails with 2 of 30 seeds.

One fresh seed in 15,000 shows the same behind a card with bit errors, which makes the link thin.

**Cause.** Output that is made just after one cut waits for that checkpoint's confirmation, and then for its own. In lockstep the primary forgot the first wait at that confirmation: 390 ms in one trace.

**Fix.** The deadline now takes such output to be a round trip older. Three scripts with a full network failed 12 of 900 seeds before, and none after.
Counting the whole of the first wait would also cover a thin link, but would drop a backup for two slow checkpoints in a row on crowded cores. That was not built.

**What that left.** In periodic mode behind a thin link, 2 of 300 seeds still fail. In one trace a checkpoint released five of seven connections' output, and the rest waited for the next, unknown to the primary. A later seed showed it in lockstep too, behind a thin link, whose heartbeats show no long round trip.
Lockstep shows it too, in 1 of 100 seeds of its script: output waited 670 ms behind three overlapping checkpoints, and then for its own.

Of 14,000 fresh overloads, 3 failed so. In one trace the primary had heard the confirmation, and the backup had released nothing 280 ms later: presumably the clearance waited behind the thin link. A switchover whose image's lane is cut shows it without storage, by 2 ms.
The backup could report how far its gate is open, which would make the deadline exact. That has the same cost as counting the whole of the first wait, and was not built.

**The rest had three causes,** and the guess about the clearance was wrong.

1. In periodic mode, output that a lapsed lease or the pace kept back at its commit was tagged with the primary's latest batch. So it waited for one more checkpoint, of which the primary knew nothing. That comparator releases only what came before its last commit, so that commit's batch is now the tag. It holds while the twin rests, too.
2. In lockstep a confirmation ended every need for a checkpoint, though only the backup's had been met. The disks' need now keeps its age, so the whole of the first wait counts. The cost that was feared is real: two checkpoints in a row that take 0.4 s each now cost the backup, unless load explains them. But output has then been held for as long as rule 8 allows.
3. The simulator's copier never counted its rests, as the real thread does. One that happened to be due at each look for 40 ms passed for loaded, which excused a dead lane.

| seeds of 400 that fail | periodic | `bit_errors` | `lockstep` | `in_switchover` |
|---|---|---|---|---|
| before | 5 | 7 | 5 | 5 |
| with 1 | 0 | 0 | 5 | 5 |
| and 2 | 0 | 0 | 0 | 5 |
| and 3 | | | | 0 of 1,000 |

**Tests.** `OutputIsNotHeldForASecondByDisksBehindAFullNetwork` and `NorBehindAThinLinkOrADeadLane` in [scripted_test.cc](../../tests/sim/scripted_test.cc), and the planted bugs `late_output_awaits_next_checkpoint` and `wait_for_disks_forgotten`.
