# Bug 255: a disk served, though the spare knew of a later record

Open. It showed in one of about 10,000 simulated runs with deploys and overlapping faults. Its script is `tests/sim/scripts/spare_unheard_in_recovery`.

The primary wrote a record in which it was alone. At that moment all machines lost power, the backup's disk was wiped, and etcd was rolled back to before that record.
The spare came back and said that etcd had been rolled back. The old primary heard from the backup, which knew nothing, and went on from its disk under the old record. It should have waited for an operator.

The cause has not been traced to its end. `Recovery` waits only for the machines that the record names, so it needs no answer from a spare. Whether it asked this one is not known.
No deploy was under way then, but the run has not been reproduced without deploys. The machine that served was the one with the latest state.
