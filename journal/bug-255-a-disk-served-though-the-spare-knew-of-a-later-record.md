# Bug 255: a disk served, though the spare knew of a later record

It showed in one of about 10,000 simulated runs with deploys and overlapping faults. Its script is `tests/sim/scripts/spare_unheard_in_recovery`.

The primary wrote a record in which it was alone. At that moment all machines lost power, the backup's disk was wiped, and etcd was rolled back to before that record.
The spare came back and said that etcd had been rolled back. The old primary heard from the backup, which knew nothing, and went on from its disk under the old record. It should have waited for an operator.

`Recovery` asked the machines that the record names, and its acquaintances. A machine that has just booted has no acquaintances but those, so it never asked the spare. Deploys had no part in it.

A living replica's `Canvass` already asks the spares that have left their addresses beside the record. `Recovery` now does so too, and waits half a second for each.
A spare that stays silent costs a recovery that half second. It can't be awaited for good, since no record says that it still exists.
