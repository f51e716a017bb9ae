# Bug 634: a store outgrew its bound

Found by: outside testing.

**How it showed.** A queue wrote through a large mapping, and freed behind itself. The image had 6 MiB, and the store 634.

**Cause.** A compaction is due by the count of pages that may not be zeros, and only a compaction lowered that count.

**Fix.** A page leaves the count as soon as it is written as zeros.

**Test.** `PagesThatAreFreedPutNoCompactionOff` in [store_test.cc](../../src/protocol/store/store_test.cc).
