# A standby that has lost its seat can't bring the service back

**How it shows.** There are three machines and a keeper, and no storage. The primary stands still, its backup takes over, and gives the loser's seat to the spare, which has just caught up. The new primary is then killed before it has enrolled that spare.
Three sound machines are left, and nothing serves. The loser's status names `abreast restore-record --revive`, which may lose answers.

**Cause.** The loser is right to wait, since it has no seat. It is the joiner that should serve, and that had the state. etcd's going back, in the seed, had no part. There were two causes.

1. The joiner's shadow and the keeper's tail make the last commit. But a machine learnt its service's lineage only from its own promises, and forgot its shadow's way back at each new lineage. A fourth machine's first promise comes after its first checkpoint, so taking the seat threw that away.
2. An aimed script then showed the second. The keeper had a commit of the epoch, but not yet the joiner's first cut. The joiner gave its guest up, since some commit of the epoch had been cleared, and the tail did not reach its shadow. So it held the latest state of all, and could not offer it.

**Fix.** Each checkpoint tells its lineage too. And a joiner's state has the position of its first cut, where it had that of the epoch's beginning. So it stands by with its guest until a later commit has been cleared, and from then on the tail reaches its shadow.

Not taken: to let the loser claim without a seat, on the votes of two. That is a second kind of claim, for a state that a seated machine has too.

**Test.** [standby_lost_its_seat](../../tests/sim/scripts/standby_lost_its_seat) has a script for each cause, which failed before its fix, and a second seed of the gate. The Spin models have no joiner's guest, and are unchanged.

Found by: a seed of the gate.
