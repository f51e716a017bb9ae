# Bug 681: a power cut kept clients' windows shut

Found by: outside testing.

**How it showed.** Uploads whose windows had reopened just before a power cut waited for their own next probe, which can be two minutes away.

**Cause.** After a failure the guest repeats such an ACK if it is under 2 s old. The outage itself counted towards that.

**Fix.** The age is taken at the last batch before the failure.
That alone broke `ThatIsIdleIsSentNothingWhateverFailsAndHoweverLongItWaits`: an idle guest has no batches, so its last ACK stayed young for ever. The guest now asks for one batch 2 s after a window has reopened.

**Test.** `IsToldOfAWindowThatReopenedJustBeforeALongOutage` in [real_clients_test.cc](../tests/guest/real_clients_test.cc).
