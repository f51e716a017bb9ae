# Bug 176: a power cut loses a RST that had yet to leave

Found by: the simulator, in 2 of the first 2,500 fresh seeds that had disks.

**How it shows.** The server resets a connection. A checkpoint in which the connection is gone reaches the disk, and the power fails before the RST has left. The service comes back without that connection, and never says so.
A client whose request had been acknowledged has nothing to send again, and waits until its own timeout or keepalive.

**Cause.** A guest forgets a connection as it resets it, so only [RecentResets](../../src/protocol/egress/recent_resets.h) can send a RST again. That goes to the backup with each checkpoint, but not to the store.

**Fix.** Each checkpoint gives the store its new RSTs, and the store keeps those of ten seconds. A recovery notes them again, and the new primary repeats them as it would after a takeover.

**Test.** `AResetThatAPowerCutHeldUpLeavesAfterwards` in [scripted_test.cc](../../tests/sim/scripted_test.cc). Every other run demands such a RST too.
