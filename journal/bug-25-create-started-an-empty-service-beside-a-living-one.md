# Bug 25: `create` started an empty service beside a living one

Found by: outside testing.

**How it showed.** After a wipe, after a rollback, and under another name for the same address.

**Cause.** Plain `create` looked for no sign of life. And a primary that distrusts etcd neither writes nor answers ARP, so it gave none.

**Fix.** `create` always looks, and now also asks the machines at their links' addresses what they hold. It learns of them from each member of etcd, from this machine's replica, and from those that answer.
After a wipe and a restart nobody may know of the survivor, so a replica whose record is lost posts a *notice* beside it, under the record's key, a space, and its machine's name. Silent machines are named, and take a confirmation or `--yes`.

**Cost.** A first `create` takes 0.3 s longer. One small key for each machine that has ever found its record lost stays in etcd.

**Tests.** `Commands` in [test_old_states.py](../tests/system/test_old_states.py).
