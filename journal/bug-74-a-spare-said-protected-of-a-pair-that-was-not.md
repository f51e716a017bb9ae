# Bug 74: a spare said "Protected." of a pair that was not

Found by: outside testing.

**How it showed.** The backup could not reach etcd, and both replicas said so. `abreast wait --protected` on a spare returned all the same, which is an operator's leave to switch off the next machine.

**Cause.** A spare only checked that the record named a backup, and that somebody was writing it. The record shows no obstacle.

**Fix.** [The command](../src/cli/wait_command.cc) asks both replicas at their links' addresses. Each must be the process that the record names, hold that record, and say that it is protected.

A fleet's `wait` went by the wrong set of services. It missed one whose record was lost and whose file was only on other machines, and it waited for ever for one of which only the record was left. [`Overview`](../src/protocol/fleet/overview.cc) now adds those that a living replica works for, and leaves out those whose file no machine has.

**Cost.** A fleet's machine lists its services' names in etcd. One more field in a testimony. On a spare the command needs the link's key, and must reach both replicas.

**Test.** `test_a_spare_says_protected_only_if_the_replicas_do` in [test_commands.py](../tests/system/test_commands.py); two in [overview_test.cc](../src/protocol/fleet/overview_test.cc).
