# Bug 910: a restart resets no waiting client

Found by: outside testing.

**How it showed.** Redis clients in `BLPOP` or `SUBSCRIBE` got no RST, FIN or answer in the 25 s after `abreast restart` had succeeded, in 2 of 2 runs. After `restore`, connections that were newer than the archive hung likewise.

**Cause.** A restart drops the old guest with its table of connections, and only a revival sends resets. The test of restarts sent before it read, which hid that.

**Fix.** Before the loaded guest hands over its files, it gets the batch that ends a replay. In that it reports where each connection stands, and the server doesn't run, so a hung or crashing state does no harm.
Each report becomes a RST. They wait until the new server listens, and then pass the gate like any output. So none leaves while the old server can still come back with its connections.
One whose ports the new server has dialled from meanwhile is left out. If the roll call fails, the restart is tried again without it.

A revival's batch would have made the RSTs in the guest, but the server runs in it, and could change its files or crash. The store's table has no sequence numbers, and a RST needs the exact one.

**What is left.** After `restore`, a client that connected after the archive was saved is reset only when it next sends, as after a power cut of a plain server.
On new machines no fix is possible: the archive is all that they have, and it is older than the connection. On the old machines the replaced store has the tuples, if it can still be read.
A design for those, untried: carry them into the restored store, and send each a bare ACK, whose answer draws a RST.

**Tests.** `test_clients_that_only_wait_are_reset`, twice, in [test_restart.py](../../tests/system/test_restart.py). The remainder's is in [test_archives.py](../../tests/system/test_archives.py), and is expected to fail. The simulator has no restarts.
