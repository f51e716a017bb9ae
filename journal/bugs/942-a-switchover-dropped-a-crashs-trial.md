# Bug 942: a switchover dropped a crash's trial

Found by: 2 of 8,000 seeds with crashing requests.

**How it showed.** An operator kept asking for switchovers. Each return was followed by one, and by the same crash, through dozens of epochs.

**Cause.** A switchover could begin during a trial, which the old primary then forgot. It relayed the culprit's repeats, which it [now keeps](832-a-client-is-left-waiting-after-a-run-of-crashes.md), to a successor that took them as plain input.

**Fix.** No switchover begins until the trial has ended.

**Test.** `ATrialEndsThoughSwitchoversAreAskedFor` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
