# Bug 635: a hung disk leaked memory

Found by: outside testing.

**How it showed.** While a struck disk hung, its `abreast` grew by 4 KiB for each checkpoint.

**Cause.** The queue's limit counted only entries' bytes. Each small commit took several times that, and manifests were queued without any limit.

**Fix.** Checkpoints that nothing waits for are left out once 1,024 jobs are queued. Their manifests merge into one. If that grows far beyond the table of connections, it is replaced by the table.

**Test.** `LittleQueuesBehindADiskThatHangsAndNothingIsLostOnceItWakes` in [store_test.cc](../../src/protocol/store/store_test.cc).
