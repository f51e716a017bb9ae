# Bug 1314: the simulator misses a destroyed machine's build

**How it shows.** A seed, kept as [a script](../../tests/sim/scripts/destroyed_during_a_deploy/1.script), fails with "the warm spare lacks the new build". The backup was destroyed 2 ms earlier. In a second script it is the spare itself. About one deploy seed in 1,500 fails so, as on `e2a71cfa`.

**Cause,** by reading. `Host::pass_to_heir` demands that three machines have the build, and a destroyed one has none. The check should ask the spare itself. The product is not at fault.

**Open.**
