# `TCP_USER_TIMEOUT` ran out early after a `shutdown`

**How it showed.** With a timeout of 10 s, a server shut down its writing after 11 idle seconds. The FIN was lost, and the connection timed out within 3 s.

**Cause.** A write starts the client's time to answer, and a FIN did not, so the timeout was counted from the start of the silence.

**Fix.** A FIN starts it too.

**Cost.** None.

**Test.** `Dial.AUserTimeoutCountsFromTheFinAndNotFromTheSilenceBeforeIt`.

Found by: a tester of this round.
