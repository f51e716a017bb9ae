# Bug 48: a stuck joiner kept sound spares out

Found by: outside testing.

**How it showed.** The path to one spare dropped packets of the link's full MTU, as a tunnel does. Heartbeats passed, its copy stood still, and the pair stayed unprotected for good, with a sound spare waiting.

**Causes.** A first copy had no deadline. And had it failed, the same machine would have dialled again at once. In a fleet it would have kept its claim, since time spent joining doesn't count against that.

**Fix.** A joiner is given up when nothing of its copy has been delivered or compared for 8 s. A machine whose join has failed waits 300 ms before it dials again, which is three of another spare's looks at the record.
A fleet's agent gives up its claim when a join of over 2 s has failed, and so defers to other spares.

**Cost.** After a failed join, the only spare tries again up to 300 ms later than before. In a fleet, after a long one, it waits for the grace and 1 s.

**Tests.** `StuckJoiner` in [test_fleet.py](../../tests/system/test_fleet.py), and `NodeTest.JoinerIsGivenUpOnlyOnceItsCopyStandsStill` in [node_test.cc](../../src/protocol/roles/node_test.cc).
