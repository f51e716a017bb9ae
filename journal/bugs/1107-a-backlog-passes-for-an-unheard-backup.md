# Bug 1107: a guest's backlog passes for a backup that clients don't hear

Found by: outside testing. It is open.

**How it shows.** A server on two cores had 80 clients whose requests each computed for 35 ms, so each waited for 3 to 4 s. The status said `backup_untested`, and not `protected`, in most looks in 5 of 5 runs. The epoch stayed, and nothing was lost.

**Cause.** One run was traced. After a repeat, [`DeliveryProbe`](../../src/protocol/health/delivery_probe.h) listened for 1.2 s, which is its longest unless the controller has called the pair loaded, and heard no client. It tried the detour, heard one 0.5 s later, and credited the detour with that. A detour doesn't end while there is a backlog, so the doubt lasted as long as the load.
By reading, the replies were waiting unread behind the guest's backlog.

**A design, untried.** Let the probe wait for as long as input does whenever the guest has a backlog. But a backup that is really mute would then be found that much later under load, and [that is too late already](67-a-mute-backup-stalled-a-tight-network.md).

**Test.** `NorDoRepliesThatWaitBehindTheGuestsBacklog` in [delivery_probe_test.cc](../../src/protocol/health/delivery_probe_test.cc) is expected to fail.
