# Bug 676: a switchover repeated datagrams

Found by: outside testing.

**How it showed.** With `both_hear` and no fault, each switchover gave the server 8 to 62 datagrams a second time.

**Cause.** The old primary relayed all that it heard, and the new one heard the same frames. TCP discards such copies, and UDP can't.
A frame that lay unread at a backup as it took over had the same flaw, since the old primary may have streamed it already.

**Fix.** A datagram for [the shared address](../../src/protocol/health/shared_mac.h) is taken only by a replica that was the primary already when it arrived. With `both_hear`, a relayed one is dropped. The receiver does that, so it holds beside an older release too.
To match the two machines' copies by their bytes would lose fewer, but can't tell a copy from an equal datagram that was sent twice.

**Cost.** With `both_hear`, the datagrams that arrive during a switchover's pause are lost.

**Test.** `test_a_switchover_repeats_none_that_both_machines_have_heard` in [test_datagrams.py](../../tests/system/test_datagrams.py).
