# Bug 177: with storage, a full network holds output for over a second

Found by: the simulator, in 1 of 1,200 overloads.

**How it shows.** Both replicas' networks get 1.05 times what they carry, behind queues of 300 ms. After 1.7 s some output has waited for 1 s, and the backup has not been put out, against rule 8. Nothing is lost. The script fails with 2 of 30 seeds.

One fresh seed in 15,000 shows the same behind a card with bit errors, which makes the link thin.

**Cause.** Not traced. With storage, output waits for a checkpoint and for the word that both disks have it, each of which passes those queues. The controller's deadline was sized without them.

**Test.** `OutputIsNotHeldForASecondByDisksBehindAFullNetwork` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
