# Bug 752: in a fleet, a replica whose guest had died took the warm spare's place

Fixed. Found by: a tester, in 4 of 6 kills of a guest of 768 MiB.

**How it showed.** The old primary's machine claimed the empty place within 0.2 s. Its join took 1.9 s, so the survivor answered alone, and the warm spare never got to try.

**Cause.** An agent whose machine still ran the service claimed at once, since that has an image to compare with. It looks every 50 ms, and an agent in the pool every 200.

**Fix.** While the record names a standby, or its replica has yet to read the new record, such an agent leaves the place to the pool for 400 ms. The status has a field `standby` for that.

**Test.** `OrUnlessThePrimaryWaitsForAWarmSpare` in [fleet_agent_test.cc](../../src/protocol/fleet/fleet_agent_test.cc).
