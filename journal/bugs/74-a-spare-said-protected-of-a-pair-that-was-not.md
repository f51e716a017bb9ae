# Bug 74: a spare said "Protected." of a pair that was not

Found by: outside testing.

**How it showed.** The backup could not reach etcd, and both replicas said so. `abreast wait --protected` on a spare returned all the same, which is an operator's leave to switch off the next machine.

**Cause.** A spare only checked that the record named a backup, and that somebody was writing it. The record shows no obstacle.

**Fix.** [The command](../../src/cli/wait_command.cc) asks both replicas at their links' addresses. Each must be the process that the record names, hold that record, and say that it is protected.

A fleet's `wait` went by the wrong set of services. It missed one whose record was lost and whose file was only on other machines, and it waited for ever for one of which only the record was left. [`Overview`](../../src/protocol/fleet/overview.cc) now adds those that a living replica works for, and leaves out those whose file no machine has.
It also believed what machines had last said of themselves in etcd, for up to 3 s after both replicas had died. So once all looks well there, it asks each pair's replicas too.

**Cost.** A fleet's machine lists its services' names in etcd. One more field in a testimony. On a spare, and in a fleet, the command needs the link's key, and must reach the replicas.

**Test.** `test_a_spare_says_protected_only_if_the_replicas_do` and `test_wait_in_a_fleet_does_not_take_a_dead_pairs_last_words_for_protection` in [test_commands.py](../../tests/system/test_commands.py); two in [overview_test.cc](../../src/protocol/fleet/overview_test.cc).
