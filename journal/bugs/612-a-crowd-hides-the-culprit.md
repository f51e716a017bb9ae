# Bug 612: a crowd hides the culprit

Found by: outside testing.

**How it showed.** With 5,000 connections and a server that took 0.3 s to die, the guilty connection was never reset, and crashed the service again and again.

**Cause.** Only the latest 1,024 senders were tried, and a dying server goes on getting input. At a higher load the limit of 16 MiB would have dropped the request too.

**Fix.** In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) all senders are tried, those of the fatal batch first. Input that follows a fault never pushes out what came before.

**Test.** `FindsEachCulpritInACrowdWithinFourReturns` and `BeginsWithTheBatchOfTheFaultHoweverMuchFollowedIt` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc).
