# Bug 318: a joiner took its own primary's record for a rival's

Found by: the simulator, in one fresh seed.

**How it shows.** etcd loses the record during a join. The primary restores it, and enters the joiner in it 3 ms later. Then etcd is out of reach, and the primary loses power. The joiner has a whole copy, but says that the service has gone on from another state.
It stays silent and keeps its copy, and asks to be restarted once the service is served.

**Cause,** by the trace and by reading. The joiner knows only the record from before the restoration. It hears of the restored one that doesn't name it before it reads the one that does, and `ArbiterSession::is_rival` takes any later record that leaves it out for a rival's.

**Fix.** To a joiner, no record of its own primary and epoch is a rival's, however often it has been restored. A revival begins an epoch, so it still is one.

**Test.** `AJoinerThatMissedARestorationKnowsItsOwnPair` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
