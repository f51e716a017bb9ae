# A lone primary whose guest was frozen said that it was serving

**How it showed.** Nobody was answered, yet `/readyz` was ok and AbreastNotServing never fired. Joiners were turned away with a false reason.

**Cause.** `serving` never looked at the guest. The false reason was [bug 3](03-a-crawling-primary-dropped-its-backup.md)'s.

**Fix.** `serving` is false once the guest has left input untaken for 2 s, and the note says what to do.

**Cost.** None.

**Test.** `LonePrimaryWhoseGuestIsFrozenSaysThatItDoesNotServe` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: a tester of this round.
