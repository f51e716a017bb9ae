# Bug 123: the oracle forgot a connection whose RST was still being repeated

[Bug 124](124-fresh-seeds-still-fail-now-and-then.md) replaced this fix: the oracle now forgets no connection.

Found by: a fresh seed of the simulator, 194417774466669, which failed `P1`.

**How it showed.** A RST was said to be of a connection that its sender didn't have. The same machine had sent the same RST three times before, and passed.

**Cause.** The checker's. A simulated guest lists its last 128 ended connections for the oracle. [RSTs are repeated for 10 s](52-a-reset-never-arrived.md), and more than 128 had ended meanwhile.

**Fix.** Once that list has overflowed, a RST that is missing from it passes if the very same one has already been checked against the same machine. A longer list would have changed the image, and so every seed's run.

**Cost.** None.

**Test.** That seed, and `sim_fresh_seeds`.
