# Bugs 975 and 976: with `when_alone = "pause"`, a server never came to listen

**Found by** outside testing.

**How it showed.** With storage, a new service never started if its server waited for a timer before it listened, as Java and Node do (976). After `abreast restart` such a server stood still for 20 s. If it was then going to fail, it was first saved over the sound state, whose memory was lost (975).

**Cause.** A circle. A primary takes no backup until its new server listens. With `pause` it has no lease without a backup, and without a lease it gave the guest no batches, so the server's clock stood still.

**Fix.** Until it listens, such a server gets batches for its timers without a lease. They bring no packets, and nothing leaves.

A restart's 20 s also ran out while etcd was away, which is [bug 1093](1093-an-outage-of-etcd-used-up-a-restarts-way-back.md).

**Test.** `test_a_server_that_may_not_serve_alone_has_its_timers_until_it_listens`, in [test_restart.py](../../tests/system/test_restart.py).
