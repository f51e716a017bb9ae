# Bug 110: a backup waited for an operator after a member of etcd had only stood still

Found by: a tester of this round.

**How it showed.** The primary died with one member of etcd, while a second member stood still for 2 s. The backup then waited for one of the dead, or for `--revive`. Before the fix of [bug 24](24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) it took over.

**Cause.** After 1.5 s without most members, any of them might have lost its disk, so a bare majority was not believed.

**Fix.** A member loses its disk only by way of a restart. Every 10 s a replica, unless it serves alone, reads from each member's `/metrics` when its process began. After a gap a bare majority is enough, if each of it is still the process that it was before: see `MemberLives`.

That had been rejected, since a virtual machine that is reverted with its memory forgets without a restart. But it also takes back its count of the requests for `/metrics`, so a count that falls is taken for a restart. So is a silence of a minute, in which an old count could catch up.
What remains is a member that is reverted, with its memory, to a snapshot of the last seconds before the gap (or of the last minutes, if others ask it often meanwhile). It then says all that a member says which stood still, so this is [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md).

The backup still waits if that second member was restarted, was away for about a minute, or hides its `/metrics`.

**Cost.** Each reading takes a member about 7 ms of a processor (etcd 3.4.23, 200 uncompressed readings by `curl`). The page has 150 kB, and three at once filled a line of 1 Mbit/s, so they are compressed, and read one at a time. For a fleet of fifty pairs that comes to 7% of a core on each member. No real virtual machine was reverted.

**Tests.** `SilentMemberTest` and `MembersThatNeverAnswerAreInspectedOneAtATimeAndNotAtAllByALonePrimary` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc); `AsksForAMembersMetricsCompressed` in [etcd_test.cc](../../src/io/etcd/etcd_test.cc); `Members` in [test_old_states.py](../../tests/system/test_old_states.py); the simulator's `forget`, with `sim_catches_restarted_member_believed`.
