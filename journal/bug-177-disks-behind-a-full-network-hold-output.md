# Bug 177: with storage, a full network holds output for over a second

Found by: the simulator, in 1 of 1,200 overloads.

**How it shows.** Both replicas' networks get 1.05 times what they carry, behind queues of 300 ms. After 1.7 s some output has waited for 1 s, and the backup has not been put out, against rule 8. Nothing is lost. The script fails with 2 of 30 seeds.

One fresh seed in 15,000 shows the same behind a card with bit errors, which makes the link thin.

**Cause.** Output that is made just after one cut waits for that checkpoint's confirmation, and then for its own. In lockstep the primary forgot the first wait at that confirmation: 390 ms in one trace.

**Fix.** The deadline now takes such output to be a round trip older. Three scripts with a full network failed 12 of 900 seeds before, and none after.
Counting the whole of the first wait would also cover a thin link, but would drop a backup for two slow checkpoints in a row on crowded cores. That was not built.

**Open.** In periodic mode behind a thin link, 2 of 300 seeds still fail. In one trace a checkpoint released five of seven connections' output, and the rest waited for the next, unknown to the primary. A later seed showed it in lockstep too, behind a thin link, whose heartbeats show no long round trip.
Lockstep shows it too, in 1 of 100 seeds of its script: output waited 670 ms behind three overlapping checkpoints, and then for its own.

**Tests.** `OutputIsNotHeldForASecondByDisksBehindAFullNetwork` passes, and `NorInPeriodicModeBehindAThinLink` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
