# Bug 1110: a restart waited for a spare that had just died

Found by: looking for the mistake of [bug 997](997-a-stopped-service-waits-for-its-spare.md) elsewhere.

**How it showed.** A pair's spare died, and within a minute an operator ran `abreast restart` while a client was busy. Both replicas ended their guests, and then waited for the spare.

**Cause.** A replica that had read the order wrote nothing to etcd for 0.8 s, and went on saving. A recovery awaits a silent spare if etcd lacks the disk's last 0.75 s.

**Fix.** That of bug 997: an order holds back changes of the record, and lets touches pass.

**Test.** `test_it_needs_no_spare_that_has_just_died`, in [test_restart.py](../../tests/system/test_restart.py).
