# Bug 324: a spare that warms after the primary died is not awaited

Found by: the simulator, in 1 of about 60,000 fresh seeds.

**How it shows.** The primary dies 0.1 s after a new pair has formed, before the new spare has been fed. The spare is warm 50 ms later, and 60 ms after that the backup takes over and releases alone.

**Cause,** by the trace and by reading. A backup notes its spare's warmth only when a heartbeat comes.

**Test.** `ATakeoverPairsWithASpareThatBecameWarmAfterThePrimaryDied` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
