# Bug 67: a mute backup stalls clients on a tight network

Found by: outside testing.

**How it shows.** Clients stop hearing the backup, at the main load, on machines that carry 200,000 packets a second. They stall for up to 3.2 s, and again every few seconds.

**Cause.** The loop reads the time of day later than its own clock, so the answer to a probe of the queue seems to have come before its request, and is thrown away. The primary is then blind for 0.7 s, floods the network,
and afterwards trickles into an empty one. And the mute machine joins again at once, and releases into the void.

**Open.**

**Test.** `ControllerTest.MuteBackupThatHadToGoDoesNotJoinAgainAtOnce` in [controller_test.cc](../src/protocol/flow/controller_test.cc), which is expected to fail.
