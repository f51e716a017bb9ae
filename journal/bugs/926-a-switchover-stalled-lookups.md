# Bug 926: a switchover stalled name lookups

Found by: outside testing, of [the fix of bug 676](676-a-switchover-repeated-datagrams.md).

**How it showed.** With `both_hear`, a `getaddrinfo` that was open at a switchover took 5 s.

**Cause.** That fix drops an answer that arrives in the pause, and the runtime repeated its open queries only after a failure.

**Fix.** It repeats them after a switchover too.

**Test.** `Names.AQueryIsRepeatedAfterASwitchover` in [names_test.cc](../../tests/guest/names_test.cc).
