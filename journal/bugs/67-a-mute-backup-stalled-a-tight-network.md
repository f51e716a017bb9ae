# Bug 67: a mute backup stalled clients on a tight network

Found by: outside testing.

**How it showed.** Clients stopped hearing the backup, at the main load, on machines that carry 200,000 packets a second. They stalled for up to 3.2 s, and again every few seconds.

**Causes.**

- The loop read the time of day later than its own clock. So the answer to a probe of the queue could seem to have come before its request, and was thrown away. The primary was then blind for 0.7 s, flooded the network, and afterwards trickled into an empty one.
- The mute machine joined again as soon as it could, and released into the void for 0.55 s: 0.25 s for replies to the primary's last frames to end, and 0.3 s for one of its own. On such a network clients wait for three times as long as the void lasts.

**Fix.** [Frames' ages](../../src/daemon/loop/frame_ages.h) are taken at the node's own time. A backup that goes for want of room for its detour always meets the backoff.
And where many clients are being answered, their silence counts from their last reply, so a try fails 0.2 s sooner.

| the main load, one run each | the first stall, s | at each rejoin, s | answers trickled for, s |
|---|---|---|---|
| before | 2.1, the longest of both | | 0.9 |
| the clocks mended | 1.6 | 1.8 to 2.0 | 0.1 |
| and the shorter try | 1.5 | 1.0 to 1.2 | |

A joiner could instead send the primary a packet from the service's address, before its first cut. That shows nothing beyond the switch, and a filter may drop just that packet, so the tries would still be needed. It was not built.

**Open.** `./run audit main-mute --seed 90103` failed once at `73d70db` on a quiet machine: a stall of 2.06 s, and no protection again in time. Three more runs, two of them at that commit, passed with stalls of 1.2, 0.6 and 1.2 s, and under 1% of the processor stolen.
Each machine's queue was read ten times a second. The backup goes up to 0.8 s after the fault, and the backlog then drains only by the room that a lone primary has to spare: it needs 172,000 of the 200,000 packets. So little is left for a host whose shaper runs late.
With a limit of 175,000 the stall was 1.4 s, and the resync was not over in time. With 68,000 requests a second, spread evenly, the stall was under 2 s in three runs at 200,000, and 2.3, 2.7 and 4.3 s at 175,000.
That drain is [bug 69](69-a-fault-just-after-a-resync-stalls-too-long.md)'s, which lists what was tried. To find a mute backup sooner would take distant or lossy clients for deaf ones, and was not tried.

**Cost.** The first rejoin comes at least 1 s later. For as long as the machine stays mute, clients still stall for about a second in every six. A longer backoff would keep a sound spare out too. Stop that machine, or mend its network.

**Tests.** [frame_ages_test.cc](../../src/daemon/loop/frame_ages_test.cc), `DeliveryAfterARejoin` in [delivery_probe_test.cc](../../src/protocol/health/delivery_probe_test.cc),
and `ControllerTest.MuteBackupThatHadToGoDoesNotJoinAgainAtOnce` in [controller_test.cc](../../src/protocol/flow/controller_test.cc).
`TightNetwork.test_a_mute_backup_keeps_the_bound` in [test_tight_network.py](../../tests/system/test_tight_network.py) is expected to fail.

The simulator's seed 203680796185320 looks like the same bug: a mute backup stalled a client for 2 s while the primary said that the network was full. As in [bug 114](114-clients-that-only-the-backup-could-not-reach.md)'s seed, there was no gateway, the clients were 20 ms away, and 15% of the frames came twice.
It was not traced further. `AMuteBackupIsFoundInTimeThoughTheNetworkSeemsFull` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
