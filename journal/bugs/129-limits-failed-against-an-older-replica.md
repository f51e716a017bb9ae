# `abreast limits` failed against a replica of the release before

**How it showed.** After an upgrade of the package, which restarts nothing, the command ended with a JSON library's error. So no limit could be raised until the machine had been restarted.

**Cause.** [Bug 85](85-reload-lifted-the-servers-own-limit.md)'s fix added `given` to the status, and the command demanded it.

**Fix.** Without `given` it takes `limit`, as it did before.

**Cost.** None.

**Test.** `test_the_command_works_with_a_replica_of_the_release_before` in [test_limits.py](../../tests/system/test_limits.py).

Found by: a tester of this round.
