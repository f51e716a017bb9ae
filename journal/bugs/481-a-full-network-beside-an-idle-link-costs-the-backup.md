# Bug 481: a full network beside an idle link costs the backup

Found by: the simulator, once its link could have a network of its own. It has not been seen in a lab.

**How it shows.** After a takeover, the clients' repeats fill the queues of the new pair, which drop frames. The backup is put out because it "could not reach the clients, and the network had no room for a detour". Nothing is lost.
With the script of [bug 480](480-a-full-queue-dropped-the-request-that-timed-it.md), 32 of 500 seeds showed it before that fix, and 18 after.
With two machines whose networks are both full, 17 of 100 do, with or without that fix. In 2 more the status did not say `congested` in time, which was not traced.

The rare script `detour` of [bug 412](412-a-full-network-is-taken-for-something-else.md) looks the same.

**Cause,** by reading. A backup excuses the probes that it loses only while the link's round trip shows a queue.

**Open.** To let the primary's queue at the gateway excuse the backup's loss mended only 1 of the 18, and was not kept. So the backup probably counts as cut off, and not as lossy.
`GatewayProbe::news` could say that it is unsure behind such a queue, as it does behind the link's. That has not been tried, and may hide a backup that is truly mute.

**Test.** `AFullNetworkCostsNoBackupThoughTheLinkHasItsOwn` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
