# With no gateway set, one connection from the backup's machine left the pair unprotected for good

**How it showed.** The status said `backup_cut_off`, switchovers were refused, and SIGTERM never ended the primary.

**Cause.** The primary probes the first neighbour that asks for the service, and has the backup probe it too. That was the backup's own kernel, which never sees a packet socket's frames.

**Fix.** A backup that has never heard such a neighbour probes the primary instead. If that answers, the backup says so, and the primary gives the neighbour up and waits for another.

**Open.** It came back with the fix of [bug 114](bug-114-clients-that-only-the-backup-could-not-reach.md), as a tester found. The status now says `backup_unheard`. That machine's kernel answers only the primary's pings, also after its connection has closed.

**Cost.** None.

**Test.** `IsShownByThePrimaryIfThatHasChosenTheBackupsOwnMachineToProbe` in [`gateway_probe_test.cc`](../src/protocol/egress/gateway_probe_test.cc). The open part's, in [test_routers.py](../tests/system/test_routers.py), is expected to fail.

Found by: a tester of this round.

**Open again,** since [the search for broken paths](bug-114-clients-that-only-the-backup-could-not-reach.md), as `backup_unheard`: that machine answers the primary's pings and never hears the backup's, and a break lasts for as long as that does.
Leaving out a client at the backup's MAC address failed, since a replica's address is not its interface's. `OrHasNoConnectionLeft` in [`path_probe_test.cc`](../src/protocol/egress/path_probe_test.cc) is expected to fail.
