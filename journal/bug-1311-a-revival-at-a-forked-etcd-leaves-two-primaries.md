# A revival at a forked etcd leaves two primaries

**How it shows.** An operator revives a at a forked etcd, 12 ms after c has won at the real one. c's lease is real, and a has released nothing when the run ends. The simulator takes the revival for the latest record, and so finds that c spoke without a lease.

**Open.** The run ends at that complaint, so what follows is not judged. The check should go by the arbiter that each machine reaches.

**Test.** [revived_at_a_fork](../tests/sim/scripts/revived_at_a_fork/1.script), which is expected to fail.

Found by: a seed of the gate.
