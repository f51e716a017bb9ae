# Bug 973: a place that a spare could not fill ended its copies of other pairs

Found by: outside testing.

**How it showed.** One service's file had a misspelt key, and that service lost its backup. The spare claimed the place again and again, and each time ended its copy of a healthy pair: 7 times in 40 s, in 3 of 3 runs. A pair that takes over 8 s to warm would never have been warm again.

**Cause.** The agent ended every other copy as it started a replica, before that had read its file or reached the primary. So did any other reason not to get a place: a guest that is no twin, or a primary that is out of reach. In the last case the replica stayed, and the machine kept no copy for as long as the place was empty.

**Not chosen.** To read the file before claiming would have mended only the first of those.

**Fix.** The copies are ended once the replica is joining. It needs their memory no sooner. Only a copy whose overlay is in the way goes at once. Three things follow:

- A pair whose copy is still there counts on this machine. So a claim whose replica has yet to join gives way to a place that the machine is warm for, if it is cold for the first or has failed there.
- Beside a replica that has got nowhere for `claim_timeout_ms`, copies are looked after and begun as usual.
- The machine's status has its `copies` even while a replica answers for it.

A file of the server's that the machine lacks shows only at the end of a join, so at first each such try still cost the copies. Now a join at a place where the machine has failed before keeps them until it has succeeded, as long as a fifth of the memory is free.
Such a try still keeps the machine from its other pairs, so while it has copies its wait goes on doubling, to 256 s in place of 8.

**The first try ends them, as any join does.** Nothing tells it from one that will succeed, and those are nearly all. To keep the copies through every join would keep other spares from those pairs for minutes, while each pair counted on a machine that was taken.

**Cost.** The copies' memory is freed up to 50 ms after a join has begun, and not before it. A spare that lacked a file can take 256 s to try again, unless it is restarted. A pair that fails during such a try waits for this spare in vain, for as long as it waits for any.

**Tests.** [test_fleet_files.py](../../tests/system/test_fleet_files.py), `UnfillablePlace` in [test_fleet.py](../../tests/system/test_fleet.py), and the tests of claims that make way, and of the longer wait, in [fleet_agent_test.cc](../../src/protocol/fleet/fleet_agent_test.cc).
