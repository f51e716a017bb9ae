# Bug 927: a torn frame condemned the input log

Found by: outside testing.

**How it showed.** Only the first 8 bytes of a frame reached each disk before the power failed. Both machines then said that another release had written their logs, and nobody served.

**Cause.** The reader believed a frame's version before it had checked the tag, even in a frame that was long dead.

**Fix.** It checks the tag first. A later version must therefore keep the header and the seal, or else raise the segments' version too. A segment's version was already read only after its checksum.

**Test.** `AFrameMayBeTornAtAnyByteOfItsHeader` in [input_ring_test.cc](../../src/protocol/store/input_ring_test.cc).
