# Bug 87: a fleet's spare filled a place with old settings

Found by: a tester of this round.

**How it showed.** `when_alone = "pause"` was put in a service's file, and both replicas were serviced in turn. The warm spare that came in still had `serve`,
and confirmed a write when it was left alone. A copy also stayed, with its card data, after the service's file was taken off its machine.

**Cause.** A process reads its files once. A warm copy's becomes the replica, perhaps months later, and so does that of a dropped replica which claims its place again.

**Fix.** [`ReplicaProcess`](../../src/daemon/loop/replica_process.h) keeps a digest of the two files from before its start. No process without state outlasts a change of them:
a copy is ended and begun anew, and a replica is given the order to leave, which only a spare obeys. The agent compares just before each order, so a change at the last moment counts too.

**Cost.** Any edit of either file, even of a comment, makes that machine's copies cold for as long as a resync takes. Two small files are read twice a second for each copy.

**Open.** A dropped replica that is kept as a standby can rejoin before its agent's next look, and then keeps the old settings, as a backup that never left does. That showed once, on crowded cores.

**Tests.** `ChangedFiles` in [test_fleet.py](../../tests/system/test_fleet.py).
