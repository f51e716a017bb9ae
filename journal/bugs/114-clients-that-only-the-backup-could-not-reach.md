# Bug 114: clients that only the backup couldn't reach waited for ever

Found by: a tester of this round.

**How it showed.** The backup's port passed no IP to 2 of the 8 clients' addresses, or to 7, as when one member of a bond fails. Their requests were applied, and they got no answer for as long as that lasted.
The status said `protected`. A lone server on the primary's machine would have served them all.

**Cause.** [Any one client that hears the backup acquits it](../some-client-must-hear-the-backup.md).

**Fix.** When something has had to be sent again to a client, [both machines ping it](../../src/protocol/health/path_probe.h). If it answers 16 of the primary's pings and none of the backup's, the backup's frames take the detour,
and the status says `backup_unheard`. The backup says how many it has sent, since the simulator found that a slow link keeps it from sending them. A client that answers none is left alone for 5 s, or those would use up the trials. The pings go on, so the detour ends as soon as the path is mended, and no client has to wait for a try.

| not chosen | why |
|---|---|
| Try the detour whenever one client misses two repeats. | Among thousands, some client always does. Each try would cost all the others a change of way, and chance would often pass for a cure. |
| A detour for that client alone. | Both machines would then be sending for as long as anybody's network lost packets. |
| Pings with fixed identifiers, as for the gateway. | Any client could answer only the primary's, and so keep the pair unprotected. |

**Open.** A client that answers no ping, or whose pings pass where its TCP doesn't, still shows nothing. Only a segment from the primary's own port could test that path, and two machines must not send at once.
Nothing shows the mirror image either, a primary that hears only some clients: it can't know that the others are sending.
And each switchover begins the search anew. With one every 0.1 s the simulator's client waited for over 2 s, in one seed of 1,200 (106486904788554 among them), so it excuses such runs, as it does for a mute machine.

The status can't simply give up `protected` for such a client. One that repeats its request and acknowledges nothing looks the same if its own firewall drops the answers, so any client could keep the pair unprotected.
A design, untried: let `PathProbe` send a TCP keepalive in place of a ping, from each machine in turn. It would carry only numbers that have already been released. But a reply doesn't say which keepalive it is for, and Linux answers one in 500 ms, so a verdict would take several seconds.

Three of some 300,000 other fresh seeds also found the break too late, while only the latest client to miss something was remembered. Now eight are. That was taken for their cause from their traces, and not proved.

**Cost.** A client that has missed something may be pinged from the service's address: once or twice as a rule, and at most about 170 times a second, one client at a time. The link has a new message.

**Test.** `MuteBackup.test_a_client_that_only_the_backup_cannot_reach_is_served_by_the_detour` in [test_routers.py](../../tests/system/test_routers.py), and [path_probe_test.cc](../../src/protocol/health/path_probe_test.cc).
The simulator has the fault `path`, and catches `broken_path_ignored`. The open part's test, beside the first, is expected to fail.

**Fixed since.** In the simulator's seed 278025269677038, the backup's path to one of two clients broke, and no detour had begun 2 s later. The clients were 20 ms away, and the primary said that the network was full. The trial was late because [a far neighbour had passed for a full network](../tracing-the-last-fresh-seeds.md#a-far-neighbour-passed-for-a-full-network).
`APathThatOnlyTheBackupHasLostIsFoundInTime` in [scripted_test.cc](../../tests/sim/scripted_test.cc) tests it.
Seed 229368602893126 fails in the same way. Both have no gateway, and a network that delivers 15% of its frames twice.
