# With no gateway set, one connection from the backup's machine left the pair unprotected for good

**How it showed.** The status said `backup_cut_off`, switchovers were refused, and SIGTERM never ended the primary.

**Cause.** The primary probes the first neighbour that asks for the service, and has the backup probe it too. That was the backup's own kernel, which never sees a packet socket's frames.

**Fix.** A backup that has never heard such a neighbour probes the primary instead. If that answers, the backup says so, and the primary gives the neighbour up and waits for another.

**Again.** It came back with the fix of [bug 114](114-clients-that-only-the-backup-could-not-reach.md), as a tester found. The status said `backup_unheard`, since that machine's kernel answers only the primary's pings, also after its connection has closed.
Leaving out a client at the backup's MAC address failed, since a replica's address is not its interface's. Now a break ends once its client has had no connection for a second. While it has one, the status is true.

**Cost.** During a break the primary walks its table of connections once a second. A client whose path is still broken when it dials again has to be found anew.

**Test.** `IsShownByThePrimaryIfThatHasChosenTheBackupsOwnMachineToProbe` in [`gateway_probe_test.cc`](../../src/protocol/health/gateway_probe_test.cc). `OrHasNoConnectionLeft` in [`path_probe_test.cc`](../../src/protocol/health/path_probe_test.cc), and that of a client on the backup's machine in [test_routers.py](../../tests/system/test_routers.py).

Found by: a tester of this round.
