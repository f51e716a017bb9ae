# A restarted `connect` failed with EISCONN

**How it showed.** A signal with `SA_RESTART` interrupted a blocking `connect`, and the peer answered while the handler ran. The call then failed, although the link was up.

**Cause.** `connect` gave EISCONN as soon as the dial was answered. Linux gives 0 to the first call that sees the success.

**Fix.** A connection remembers whether any call has reported its success.

**Cost.** None.

**Test.** `Dial.TheFirstCallToFindItAnsweredSucceeds`.

Found by: a tester of this round.
