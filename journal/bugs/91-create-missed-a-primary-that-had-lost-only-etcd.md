# Bug 91: `create --discard-state` missed a lone primary that had lost only etcd

Found by: a tester of this round.

**How it showed.** The command went ahead, and the counter began again at 1.

**Cause.** Without a lease a primary answers no ARP.

**Fix.** That of [bug 25](25-create-started-an-empty-service-beside-a-living-one.md).

**Cost.** None.

**Tests.** `Commands` in [test_old_states.py](../../tests/system/test_old_states.py).
