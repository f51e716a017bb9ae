# Bug 610: a repeated crash wipes a sound state

Found by: outside testing.

**How it showed.** With `guest.restart`, a client repeated a crashing request on other connections. At about the fourth the server was started anew, and its memory was lost.

**Cause.** The wait between returns also served as the verdict on the state. Each first crash doubled it, and neither a conviction nor a restart undid that.

**Fix.** In [the new trial](../a-crash-is-tried-by-splitting-its-input.md) only three crashes in a row with no input at all count against the state.

**Test.** `GivesUpOnlyOnAStateThatCrashesWithNoInput` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc), and `test_a_client_that_repeats_its_request_on_other_connections_has_no_state_given_up` in [test_crashes.py](../../tests/system/test_crashes.py).
