# Bug 614: a crash repeats datagrams

Found by: outside testing.

**How it showed.** After a crash, up to 62 datagrams reached the server twice.

**Cause.** A suspect was let off only if the state that came back had all of its packets. Otherwise all were given again, and only TCP discards copies.

**Fix.** Each packet keeps the number of the batch in which it was last given, in a turn too. Those that the state has had are dropped.

**Test.** `GivesNoDatagramThatTheStateHasHad` in [crash_trial_test.cc](../../src/protocol/durable/crash_trial_test.cc).
