# A switchover is taken back if its last checkpoint is slow to install

**How it shows.** On a crowded machine, with `checkpoint.verify` and an image of 256 MiB, a primary handed over seven times. Each time it took over again after 130 ms, and the other had to join afresh. No state was lost.

**Cause.** The backup exchanges the record's places while it is still installing the last checkpoint, which saves clients that time. But it says nothing as the primary until the install is over, and the old primary bears silence only for `timing.peer_timeout_ms`.
A last checkpoint is small as a rule. `checkpoint.verify` adds a comparison of the whole image to each install. That this is what happened there was read from the logs, and not traced.

**Fix.** The backup waits with its swap until it has installed, and answers heartbeats meanwhile. A switchover is longer by what is left of the install when `Demoted` arrives. That was not timed.

**Test.** `SwitchoverTest.OutlastsALastCheckpointThatIsSlowToInstall` in [switchover_test.cc](../../src/protocol/roles/switchover_test.cc), which failed before.
An older test demanded the swap before the install, which is the cause. It now demands the swap at once after it, and the same answer and epoch.

Found by: a tester.
