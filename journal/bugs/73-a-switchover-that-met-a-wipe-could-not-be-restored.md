# Bug 73: a switchover that met a wipe could not be restored

Found by: outside testing.

**How it showed.** etcd went down during the swap and came back empty. `restore-record` refused on both machines.

**Cause.** Only a primary restored, on its backup's promise. A backup with a swap of unknown outcome promises nothing, and has withdrawn from the link.

**Fix.** For that very reason its primary can't have restored anything. So that backup restores its own swap, once the primary has testified ([bug 24](24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md)) that it awaits a restoration. The same goes for a takeover's swap.
That promise lasts 350 ms, and a primary gives none in the half second before it is revived: the simulator did both at once, with an arbiter each, and got two primaries.

A pair still pauses if all of etcd is lost during a swap, until etcd is back.

**Cost.** None.

**Tests.** `SwitchoverThatMeetsAWipeIsRestoredWithItsConnections` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc).
