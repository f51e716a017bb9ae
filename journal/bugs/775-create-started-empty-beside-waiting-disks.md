# Bug 775: create started empty beside waiting disks

**Found by** a tester of the operator's commands.

**How it showed.** With an empty etcd, plain `create` on a machine with a new disk started the service empty, and the machines that had the state joined it.

**Cause.** Those had left no notice, so the census had nobody to ask.

**Fix.** That of bug 212: a spare that remembers disks introduces itself, and the census asks it.

**Test.** `test_nor_on_a_machine_that_has_never_seen_the_service`, in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
