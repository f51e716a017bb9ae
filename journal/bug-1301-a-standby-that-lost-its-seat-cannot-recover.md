# A standby that has lost its seat can't bring the service back

**How it shows.** There are three machines and a keeper, and no storage. The primary stands still, its backup takes over, and gives its seat to the spare. The new primary is then killed before it has a backup, and etcd is put back. The old primary wakes, and says that it can't bring the last state back. Its status names `abreast restore-record --revive`, which may lose answers.

**Cause.** Not traced to the end. The keeper's tail may need the state of a machine that now has no seat, and whose record etcd has lost.

**Open.**

**Test.** [standby_lost_its_seat](../tests/sim/scripts/standby_lost_its_seat/1.script), which is expected to fail.

Found by: a seed of the gate.
