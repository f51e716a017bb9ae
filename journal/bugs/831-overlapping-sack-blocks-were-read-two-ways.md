# Bug 831: overlapping SACK blocks were read in two ways

Found by: the packet fuzzer, in its ten seconds of `./run test`.

**How it showed.** A segment with four SACK blocks, of which two began at one byte, parsed differently once it had been built again. No client was harmed, since only the guest's own blocks are used in that form.

**Cause.** The fix of [bug 484](484-sack-blocks-were-read-out-of-order.md) sorted the blocks, and joined those that touch. It left those that overlap, so one set of bytes had several forms.

**Fix.** The parser takes from each block only what lies beyond the earlier ones. The blocks that it gives are then apart and in order, whatever it was sent.

**Test.** `SackBlocksMayOverlap` in [tcp_test.cc](../../src/protocol/wire/tcp_test.cc).
