# Bug 484: SACK blocks were read out of order

Fixed. Found by: the packet fuzzer, in its ten seconds of `./run test`.

`SackBlocks::add` wants runs in order, and the parser gave them as the sender had listed them. A late block could then fill the gap between two others without joining them, so the segment parsed differently once it had been built again.
No client was harmed: only the guest's own blocks are used in that form, and those are in order. The parser now sorts them.

This and the fix of bug 485 are the only changes to the product since `ec95aae5`, on which [the last check](../an-independent-check-before-0.2.0.md) ran.

**Test.** `SackBlocksMayComeInAnyOrder` in [tcp_test.cc](../../src/protocol/wire/tcp_test.cc).
