# Bug 618: an old crash stalls a takeover

Found by: outside testing.

**How it showed.** In periodic mode, a machine whose server had been killed took over 10 s later, and clients waited for 7 to 19 s.

**Cause.** It had kept its suspects for two minutes, and gave each a checkpoint of its own.

**Fix.** A backup keeps no trial of its own. In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) a primary whose guest dies hands the trial to its successor.

**Test.** `LeavesNothingForALaterTakeover` and `HandsASuccessorOneTurnOfWhatItsStateLacks` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc).
