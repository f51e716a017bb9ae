# Bug 134: a fleet's spare used new credentials untried

Found by: a tester of this round.

**How it showed.** Between the two documented steps of changing etcd's password, a backup died, and its place stayed empty. So it did with a broken new certificate on the spare, or with endpoints that named a copy of etcd. The spare's status had no advice.

**Cause.** Only a running process kept to what had last worked. A fleet's agent starts a new one for each place, which read the files as they were. The agent also watched no files of the link's, showed no advice, and had no record by which to tell one etcd from another.

**Fix.** The agent tries all of them, and hands [what last worked](../../src/daemon/loop/credentials.h) to each replica and warm copy that it starts, in memory. The replica goes on from there as any other does.
The agent tells clusters apart by its own presence, and shows its advice. A replica's watchdog now asks etcd by what is in use too, and not by the endpoints of its start.

At first an agent took an empty etcd at once while its own was briefly away, and then would not come back. A tester found that. Making it wait for a minute, as a replica does, brought bug 25 back, since `create` then knew of nobody to ask.
So it still moves at once, but an etcd with no records doesn't hold it.

A mistake that made the machine's own file unreadable still kept each new replica from starting. The agent now hands over that file's last usable text too, which stands in while the file has a mistake.

**Cost.** A fleet's replica holds up to seven more descriptors. A machine that is restarted still has only its files.

**Test.** `Etcd.test_a_fleets_spare_fills_a_place_while_its_new_files_do_not_work` in [test_upkeep.py](../../tests/system/test_upkeep.py). The next test has the mistake in the file.
