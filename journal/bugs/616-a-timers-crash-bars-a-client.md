# Bug 616: a timer's crash bars a client

Found by: outside testing.

**How it showed.** A timer crashed the server, and a client that only counted was reset, and in the end barred.

**Cause.** The first turn began before the state had run by itself.

**Fix.** In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) the state runs with no input after each return, and a verdict waits for that.

**Test.** `NorForOneThatAlsoComesWithNoInput` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc).
