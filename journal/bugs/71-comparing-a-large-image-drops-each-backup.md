# Bug 71: before Linux 6.7, a large guest loses each backup

Found by: outside testing.

**How it shows.** With Debian 12's own kernel, a guest of 4 GiB at the main load drops each backup 0.6 s after it joins. The status said `protected` in between, and blamed the link.
Debian 13 has a kernel that would do, but the build failed there.

**Cause.** Such a kernel can't say which pages were written, so each checkpoint stops the guest and compares its whole image. That takes about as long as output may be held.

**At first** the pair still couldn't keep its backup: in 35 s it dropped five, with stalls of up to 1.3 s. No other way of tracking writes was built. Soft-dirty bits, or dropping the guest's mapping of each page in place of protecting it, might serve.
But a write that either missed would lose data, and neither such a kernel nor one with soft-dirty bits was at hand to try them on. What changed:

- The reason is now the true one: each checkpoint stops the guest for too long. The runbook says what to do.
- After a drop for the guest's writes, or two in a row for any other slowness, the next backup is on trial for 4 s. Meanwhile the status gives `backup_on_trial` and that reason, and not `protected`.
  A switchover is allowed, since that is how the pair gets to a newer kernel.
- For Debian 13, `./run` installs Boost by its name there, `record.h` includes `<cstdint>`, the web server calls either version of cpp-httplib, and the embedded lwIP is linked without the VDE library that it imports there.

**Cost.** After such drops, `protected` comes 4 s later, also where that backup turns out to last. The heartbeat has one more obstacle.

**Tests.** `Overload.test_a_large_guest_keeps_its_backup_where_writes_are_found_by_comparing` in [test_overload.py](../../tests/system/test_overload.py).
`NodeTest.PairThatCannotKeepABackupSaysWhyAndIsNotProtectedUntilOneLasts` in [node_test.cc](../../src/protocol/roles/node_test.cc) holds the status. Nothing in CI builds on Debian 13. In a fresh Debian 13.8, made by `debootstrap`, `./run build` succeeds.

**Later.** At `6b37c082` the same guest and load keep the backup, and the clients pay. With no fault they waited for 2.0 s without storage, and with storage gave up after 8 s. The status said `protected`, and gave no advice.
The test still shows only the loss of the backup, with its shorter limits.

## The fix: unmapping

| option | verdict |
|---|---|
| Soft-dirty bits | They are cleared for a whole process at once, and no kernel with them was at hand. |
| Synchronous userfaultfd | Each fault stops the guest until another thread has answered, and the kernel's own writes would fail. |
| `mprotect` | Each page becomes a mapping of its own, of which Linux allows 65,530. |
| **The guest unmaps each page** | Chosen. The image is shared memory, so nothing is lost, and the next touch is a fault that the log hears of. |

A read fault would also map 15 pages around it, writable and unheard of. Linux doesn't do that where userfaultfd is registered for write protection, which it allows on shared memory from 5.19. So the image is registered, and never protected.
Each cut reads `/proc/PID/pagemap` for pages that are mapped all the same, so neither that nor a debugger can hide a write.

At first a guest of 4 MiB took 4.9 million faults in 20 s, and never got to its cut. It unmapped its own stack, which faulted at once, so each repeat of that page in the queue made another. A page now waits there only once.

One run each, on four crowded cores for the whole lab, at 15,000 requests a second:

| guest | tracking | mean pause | longest wait | after a kill |
|---|---|---|---|---|
| 1 GiB, with storage | the whole image, as before | 132 ms | 1.22 s | 1.58 s |
| the same | unmapping | 3.3 ms | 0.03 s | 0.43 s |
| the same | the log of Linux 6.7 | 2.2 ms | 0.05 s | 0.45 s |
| 2 GiB, without storage | unmapping | 5.8 ms | 0.03 s | 0.34 s |

**Cost.** Three times the faults of the newer way, since reads count too. `Control` has two more fields.
A request that reads much pays a fault for each page: in outside testing, one that sums 512 MiB took 487 ms, where it had taken 16. To leave a large backlog mapped while no checkpoint is wanted was tried, and gained nothing there: 527 ms. Why was not traced.

**Not tried.** A real kernel of that age: the tests only hide `PAGEMAP_SCAN` from a newer one. A state that has the runtime of `94e9f9b8` can't unmap, and is still compared whole.

**Tests.** `Unmapping` in [tracking_test.cc](../../tests/guest/tracking_test.cc), and `test_nor_on_one_that_is_found_to_lack_the_scan` in [test_freed_memory.py](../../tests/system/test_freed_memory.py).

**The old runtime.** Only the guest can drop its own mapping of a page: `process_madvise` takes no `MADV_DONTNEED` for another process. That comes from the manual, and was not tried. Such a state still runs, and [a deploy](../../docs/upgrading.md#taking-the-new-runtime) gives it the new runtime.
With 512 MiB and 20 miscompares a second its p99 was 268 ms. `test_nor_does_a_runtime_that_is_too_old_to_unmap_its_pages_slow_the_clients` in [test_overload.py](../../tests/system/test_overload.py) is expected to fail. A patch makes the host take its runtime for the old one.

## The end: it is named, and not called protected

Nothing can make that runtime track its writes, and a store that has it must still open. So where a machine would have to compare such a state whole, `check` warns, and the status has the obstacle `old_runtime` until a deploy.
To refuse to run it would leave no way to deploy. Only the status says so, and not `Node`, so a switchover to a newer kernel still works. Each machine speaks for its own kernel.
The test of the p99 above is replaced by `test_but_a_runtime_that_is_too_old_to_unmap_its_pages_is_named_and_is_not_protected`.
