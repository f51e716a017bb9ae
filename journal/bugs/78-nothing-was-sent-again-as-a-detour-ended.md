# Bug 78: nothing was sent again as a detour ended

Found by: outside testing.

**How it showed.** At `6b8b72c`, simulator seed 104573526250997 stayed unprotected for over 10 s after its last fault had healed.

**Cause.** Output that had been lost on a detour was not sent again when the backup went back to its own way. The keepalives that tried that way then lay beyond a gap, so clients ignored them,
and a sound backup was taken for mute and given a longer detour.

**Fix.** `Primary::on_ack` has the guests send again whenever the backup changes its way, in either direction. The seed passes with that change. The checker's patience of 20 s is unchanged.

**Cost.** One more resend of what is unacknowledged, at the end of each detour.

**Test.** `NodeTest.AnswerThatADetourLostIsSentAgainAsThatEnds` in [node_test.cc](../../src/protocol/roles/node_test.cc).
