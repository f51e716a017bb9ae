# Bug 782: a store that had been removed went on counting

Fixed. Found by: a tester.

**How it showed.** `storage.folder` was removed under a running backup. The pair stayed `protected`, with both disks. After a power cut and the loss of the other disk, nothing was left.

**Cause.** An open file takes writes and syncs though it has no name any more.

**Fix.** Each sync of a segment or of the input log also checks that its path still leads to that file. A count of links would have missed a folder that was moved. Once a second, the store looks for the older segments that it builds on.
Either is a failure of the disk, so the disk is struck, and the image is written anew. The folder is made again for that. Otherwise the same slip on both machines would hold answers until a restart, which would lose the state.

**Cost.** Two `statx` calls for each sync.

**Tests.** `RemovedStores` in [test_bad_disks.py](../../tests/system/test_bad_disks.py), `StoreTest.AStoreThatLosesAnOlderSegmentIsWrittenAnew`, and two in [folder_test.cc](../../src/io/disk/folder_test.cc).
