# Bug 1140: for a moment after a quick restart of etcd, a protected pair can't lose a replica

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

Found by: trying the case of [bug 1050](1050-a-fleet-misses-a-quick-restart-of-etcd.md) outside a fleet.

**How it shows.** All members of etcd lose power, and are back within 1 s. A replica is paused as soon as they are healthy. In 2 of 3 tries the other did not serve, though the pair had said `protected`. Nothing is wrong or lost, and it goes on when its partner does.

**Cause.** The same as there. A pair bears 1.25 s without etcd before it says so, and learns of the new processes only with its next write, up to 250 ms after their return.

**Test.** `PairThatSaysProtectedJustAfterAQuickRestartOutlivesItsBackup` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc) is expected to fail.
