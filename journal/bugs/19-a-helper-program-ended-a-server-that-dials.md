# A helper program ended a server that works over a link of its own

**How it showed.** A server that had dialled out, and confirmed work over that link, ran a helper program. Both replicas were ended, and the work was lost.

**Cause.** `fork` ends a server that is still starting, since it is then becoming a daemon. Only an accepted connection ended the start.

**Fix.** An answered dial ends it too. Those are the only two ways in which a server can have told anybody anything.

**Cost.** A server that dials first and then forks to become a daemon is no longer stopped with the advice to stay in the foreground. Its `fork` fails, and is named in the log and status.

**Test.** `Dialler.ThatHasWorkedOverItsLinkIsOnlyRefusedAHelper` in [dial_test.cc](../../tests/guest/dial_test.cc).

Found by: outside testing.
