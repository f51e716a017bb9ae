# Bug 255: a disk served, though the spare knew of a later record

It showed in one of about 10,000 simulated runs with deploys and overlapping faults. Its script is `tests/sim/scripts/spare_unheard_in_recovery`.

The primary wrote a record in which it was alone. At that moment all machines lost power, the backup's disk was wiped, and etcd was rolled back to before that record.
The spare came back and said that etcd had been rolled back. The old primary heard from the backup, which knew nothing, and went on from its disk under the old record. It should have waited for an operator.

`Recovery` asked the machines that the record names, and its acquaintances. A machine that has just booted has no acquaintances but those, so it never asked the spare. Deploys had no part in it.

A living replica's `Canvass` already asks the spares that have left their addresses beside the record. `Recovery` now does so too, and waits half a second for each.
That left the bug for a spare that boots later. No record says whether a spare still exists, so to await each for good would let one that was retired long ago keep the service down.

A spare now renews its notice every 20 s, with the version of the record that it has read. One that did so within a minute of the record's last write is treated as [a silent member of etcd](325-a-recovery-asks-no-single-member-of-etcd.md) is: it is awaited if another machine's disk counted, and now shows nothing.

**A way that was reopened.** At first it was awaited beside any machine that showed no disk that counts, which made [bug 812](812-a-silent-spare-and-a-struck-disk-kept-the-service-down.md). Without that, one way was open. etcd's snapshot is taken while b's disk is struck. That disk recovers, b serves alone and is wiped, and etcd is rolled back while the spare is off. The other disk then served its old state.
The cause: b's kept record was taken for proof that b had not gone on, though b had only just read it from that same etcd. A machine now says when its record is such hearsay, and its file says so too, or a second restart would hide it. It stops being hearsay once the machine sees a replica write the record.
The same mistake let a wiped machine end the wait of a living replica, which was part of way 3 of [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md). That now takes `--revive`.

**Cost.** A power cut that takes both a replica's disk and the spare's machine needs an operator.

**Test.** `test_and_for_a_late_spare_that_alone_knows_of_the_strike` and the next in [test_late_disks.py](../../tests/system/test_late_disks.py), and `AMachineThatWasWipedVouchesForNothingHoweverOftenItRestarts`.
