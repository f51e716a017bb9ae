# Bug 680: a spare's mount needed etcd

Found by: outside testing.

**How it showed.** With etcd down and the pair serving, a volume that had not been used yet gave `EIO` on a warm spare.

**Cause.** A mount learnt where the replicas are from etcd, or from its own machine if that was one of them.

**Fix.** Without etcd it goes by the last record that its machine has kept. An old record does no harm, since it only says whom to dial.

**Test.** `test_nor_does_it_on_a_spare` in [test_mount.py](../../tests/system/test_mount.py).
