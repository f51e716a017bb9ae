# Bug 681: a power cut kept clients' windows shut

Found by: outside testing.

**How it showed.** Uploads whose windows had reopened just before a power cut waited for their own next probe, which can be two minutes away.

**Cause.** After a failure the guest repeats such an ACK if it is under 2 s old. The outage itself counted towards that.

**Fix.** The age is taken at the last batch before the failure.
That alone broke `ThatIsIdleIsSentNothingWhateverFailsAndHoweverLongItWaits`: an idle guest has no batches, so its last ACK stayed young for ever. The guest now asks for one batch 2 s after a window has reopened.

**It came back with keepers,** in 14, 16 and 28 of 800 uploads. By reading: a recovered primary's repeats now wait for a keeper, and a joiner's first cut drops what waits and asks for another resend. That one took the age at the batch before it, which was after the outage.
So once such an ACK has been repeated, the outage now counts as going on for two minutes, by when the client has probed. To renew the ACK's 2 s would not do, since a large image keeps it waiting for longer.

**Test.** `IsToldOfAWindowThatReopenedJustBeforeALongOutage` and `IsToldAgainIfThatRepeatMayNotHaveLeftButNotForEver` in [real_clients_test.cc](../../tests/guest/real_clients_test.cc).
