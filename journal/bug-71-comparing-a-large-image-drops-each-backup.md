# Bug 71: before Linux 6.7, a large guest loses each backup

Found by: outside testing.

**How it shows.** With Debian 12's own kernel, a guest of 4 GiB at the main load drops each backup 0.6 s after it joins. The status said `protected` in between, and blamed the link.
Debian 13 has a kernel that would do, but the build failed there.

**Cause.** Such a kernel can't say which pages were written, so each checkpoint stops the guest and compares its whole image. That takes about as long as output may be held.

**Open.** The pair still can't keep its backup: in 35 s it dropped five, with stalls of up to 1.3 s. No other way of tracking writes was built. Soft-dirty bits, or dropping the guest's mapping of each page in place of protecting it, might serve.
But a write that either missed would lose data, and neither such a kernel nor one with soft-dirty bits was at hand to try them on. What changed:

- The reason is now the true one: each checkpoint stops the guest for too long. The runbook says what to do.
- After a drop for the guest's writes, or two in a row for any other slowness, the next backup is on trial for 4 s. Meanwhile the status gives `backup_on_trial` and that reason, and not `protected`.
  A switchover is allowed, since that is how the pair gets to a newer kernel.
- For Debian 13, `./run` installs Boost by its name there, `record.h` includes `<cstdint>`, the web server calls either version of cpp-httplib, and the embedded lwIP is linked without the VDE library that it imports there.

**Cost.** After such drops, `protected` comes 4 s later, also where that backup turns out to last. The heartbeat has one more obstacle.

**Tests.** `Overload.test_a_large_guest_keeps_its_backup_where_writes_are_found_by_comparing` in [test_overload.py](../tests/system/test_overload.py) is expected to fail.
`NodeTest.PairThatCannotKeepABackupSaysWhyAndIsNotProtectedUntilOneLasts` in [node_test.cc](../src/protocol/replica/node_test.cc) holds the status. Nothing in CI builds on Debian 13. In a fresh Debian 13.8, made by `debootstrap`, `./run build` succeeds.

**Later.** At `6b37c082` the same guest and load keep the backup, and the clients pay. With no fault they waited for 2.0 s without storage, and with storage gave up after 8 s. The status said `protected`, and gave no advice.
The test still shows only the loss of the backup, with its shorter limits.
