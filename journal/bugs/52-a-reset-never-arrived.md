# A client could wait for ever for a RST

**How it showed.** A server reset clients whose windows were shut, and they were never told. And in a soak with faults, 23 of 96,000 connections that the server had reset waited for ever, mostly after a cut or a detour.

**Cause.** The guest probes a shut window with a real byte. The comparator numbered the RST after that byte, outside the window, so Linux dropped it in silence. As for faults: recent RSTs were sent again only by a replica that went on alone, only once, and only those of the last second. So none was when a mute backup began a detour, nor any that it had lost earlier, and a client that lacked the last bytes had one chance to ask what the RST meant.

**Fix.** A RST takes the number that the primary's guest gave it, if that is lower. After everything that makes the guest send again, the primary repeats the RSTs of the last 10 s: at once, after 1 s and after 3 s. If its backup releases, it sends them there, and the comparator passes a primary's RST for a connection that it no longer has, since that end was agreed. It passes without its ACK, which was not: the simulator's seed 114187280397562 showed that. A tuple that is in use again is left alone, unless the RST may never have left at all.

At first only the latest 4,096 were kept, which is all that a comparator takes at once. A tester had the server reset 6,000 connections as its backup went mute, and 1,904 never heard. Now as many are kept as a server can have connections by default, 262,144, and they are repeated at 40,000 a second, newest first.

**Cost.** Three more frames after a failure for each recent RST. They count among a takeover's `resets`. Each RST of the last 30 s takes about 100 bytes on each machine.

**Test.** `ComparatorTest.ResetAfterAProbeOfAShutWindowIsNumberedInsideThatWindow`, and in `node_test.cc` `ResetThatAMuteBackupLostIsSentAgainByTheDetour` and its neighbours; [recent_resets_test.cc](../../src/protocol/egress/recent_resets_test.cc). The simulator's `reset` check catches `reset_lost_at_failover`.

Found by: outside testing.
