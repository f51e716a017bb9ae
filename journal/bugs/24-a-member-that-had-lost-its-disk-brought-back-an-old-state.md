# Bug 24: a member of etcd that had lost its disk brought back an old state

Found by: outside testing.

**How it showed.** The primary was cut off together with one member, and the backup took over. Another member came back with an old or empty disk and voted with the stale one, and the replaced primary served: a counter went from 101 to 2. After the healing, the replica with the true state discarded it.

**Cause.** Raft assumes that members keep their disks, and a replica believed whatever a majority said. It also adopted any record that was not plainly older than its own.

**Fix.** `Canvass`. A replica that has been out of touch asks the machines that it knows, and reads each member's own copy, and writes nothing meanwhile. Any later record stops it.
If its partner is silent, it needs one member more than a majority: two of those were then in any majority that took a later record, and one may have forgotten.

And `ArbiterSession::can_follow`: a replica gives up its state only for a record that could have come from its own. For any other it falls silent, keeps the state, and says so.

| when to demand the extra member | why not |
|---|---|
| At every takeover | The dead machine often takes a member with it. |
| After some time without a write | A slow election would then stop the service for as long as that member is dead. |
| Only if a member's process has restarted, by its metrics | It would spare the wait when a second member only paused. But a member on a virtual machine that is reverted forgets without a restart, and a wrong answer is worse than a wait. [Bug 110](110-a-backup-waited-after-a-member-stood-still.md) later found a way to notice that, and added this. |
| **After 1.5 s without an answer from most members** | Chosen. A member says what it remembers without a leader, so an election is no gap. Even its refusal of a login counts: at first it didn't, and with a password a long election stopped the takeover for good. It assumes that no member takes a write, loses it, and votes again within that time. |

A primary without a backup needs no extra member, since only an operator can have gone on without it. At first a joiner kept that exemption when it then found itself in the record, which the simulator caught. It also caught a swap that was decided before a pause and sent after it, so a write that has not left within 250 ms is dropped. docs/deployment.md now has a command line with which an empty member can't start, and says how to replace one.

**Cost.** After a gap of a second, up to 0.5 s more before serving. A replica that was cut off from most of etcd for 1.5 s, whose partner is gone, and that lacks one member of three, waits until either is back, or for `--revive`. Since bug 110 that is only if a second member was restarted, or away for a minute. The link has a new kind of call, and a new version.

**Tests.** `Members` in [test_old_states.py](../../tests/system/test_old_states.py); [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc); the simulator's `forget`, with `sim_catches_bare_majority_believed`.
