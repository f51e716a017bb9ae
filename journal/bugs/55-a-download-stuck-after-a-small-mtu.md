# A download stopped for good after the path's MTU fell

**How it showed.** The MTU fell, and the client then acknowledged part of a segment and narrowed its window to end inside the same one. Nothing more was ever sent.

**Cause.** The guest split that segment to fit the window, but no further in than the new MSS. The first part was then all acknowledged, its distance from the last ACK wrapped round, and no window was wide enough for it.

**Fix.** The split is always at the window's end. The host cuts repeats to the MSS anyway.

**Cost.** None.

**Test.** `Tcp.ADownloadGoesOnAfterTheMtuFallsAndTheWindowEndsInsideAnOldSegment`.

Found by: outside testing.
