# Bug 972: a fleet's warm spare was taken for a dropped backup

Found by: outside testing.

**How it showed.** The primary's link port failed in silence. The warm spare claimed the place, could not reach the primary, and had the standby take over. It then did not claim the new epoch's place in time, so the survivor released about 140 kB alone, in 3 of 3 runs. That took a machine that had once been dropped twice in 30 s. Without such a past the second claim came 0.48 to 0.61 s after the takeover, and the survivor gives up at 0.68 s.

**Cause.** The agent took any replica that it already ran for a dropped one, which waits 0.4 s for a warm spare. This one was the warm spare. And that a machine was often dropped was forgotten only at its next drop, so it counted against every later replica, of any service.

**Fix.** The agent notes where the present replica has its image from: nothing, a warm copy, a drop, or a repeated drop. That is set anew for each replica. One that was a warm copy claims at once. In the same run the second claim came after 0.13 s, the spare was enrolled after 0.18 s, and nothing was released alone.

**Test.** `SecondPlaceTest` in [fleet_agent_test.cc](../../src/protocol/fleet/fleet_agent_test.cc).
