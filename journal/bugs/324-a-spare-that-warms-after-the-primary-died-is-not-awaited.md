# Bug 324: a spare that warms after the primary died is not awaited

Found by: the simulator, in 1 of about 60,000 fresh seeds.

**How it shows.** The primary dies 0.1 s after a new pair has formed, before the new spare has been fed. The spare is warm 50 ms later, and 60 ms after that the backup takes over and releases alone.

**Cause.** A backup noted its spare's warmth only when a heartbeat came.

**Fix.** The backup looks again as it takes over. Two of the script's 40 seeds then still failed, for a second cause: a primary knew of the spare only by its backup's word, and forgot that word in a switchover.
It now goes on counting on that spare for 3 s, in which it begins to feed it.

**Test.** `ATakeoverPairsWithASpareThatBecameWarmAfterThePrimaryDied` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
