# Bug 1050: a fleet's pair misses a quick restart of etcd, and then can't lose a replica

Open. Found by: `test_random_faults_in_a_fleet`, whose schedule drew the two faults in a row.

**How it shows.** All members of etcd lose power, and are back in about 1.3 s. The pair says `protected` throughout. Its backup then stands still, and the primary waits: "This replica was out of touch". It did so in 4 of 4 tries. Nothing is wrong or lost, and it goes on when the backup does.

**Cause.** A fleet's replicas write to etcd every 2 s, so neither has noticed the restart. The survivor first sees it when its partner is already silent. It can't tell that from an etcd that was put back after its partner had taken over, and so it waits, by the rule of [bug 83](bug-83-nothing-is-left-to-tell-of-a-newer-state.md).

**Untried.** A member's start time could show that it was restarted before the partner's last word, but that needs its clock. Shorter intervals only narrow the window, at a cost to etcd.

**The schedule.** It is meant to give one fault at a time, and went by `protected`. After `kill arbiter` in a fleet it now also waits until both replicas have written again. The overlap has a test of its own, which is expected to fail: `test_a_pair_that_says_protected_just_after_a_restart_of_etcd_outlives_its_backup` in [test_fleet.py](../tests/system/test_fleet.py).
