# Bug 615: a second kill resets a bystander

Found by: outside testing.

**How it showed.** Both servers got SIGKILL, and again as soon as the status said `protected`. The client whose turn it was got reset.

**Cause.** Any death in a turn convicted, as in [bug 477](477-two-kills-pass-for-a-request-that-crashes.md). The status hid that a trial was under way.

**Fix.** In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) it takes three kills in one sender's own turn. The status is not `serving` until the trial is over.

**Test.** `TakesThreeKillsInOneSendersTurnForAWantOfMemory` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc).
