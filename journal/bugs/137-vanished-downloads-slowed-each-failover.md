# Bug 137: clients that had vanished in mid-download slowed each failover

Found by: a tester of this round.

**How it showed.** 1,100 clients vanished, each with a window unacknowledged. A kill of the primary then stalled the others for 2.6 s on crowded cores, against 0.33 s had they finished.

**Cause.** After a fault the guest sends again all that is unacknowledged, and nothing leaves until it has. That was 190 MiB, at each fault for a quarter of an hour.

**Fix.** A connection whose timer has run out six times in a row, which takes over 4 s and so longer than any single failure, is sent one segment, as its timer would. If its client is there, the ACK draws the rest.
Those with three segments or fewer are treated as before.

**Cost.** After an outage of over 4 s a download begins with slow start, as on Linux, and waits for up to 1 s if that segment is lost. Clients that vanished in the last 4 s still cost what [living downloads](102-many-downloads-part-a-healthy-pair.md) do.

**Test.** `Tcp.ResendGivesADownloadThatHasLongBeenSilentOneSegmentAndTheRestOnceItIsBack` in [tcp_test.cc](../../tests/guest/tcp_test.cc).
