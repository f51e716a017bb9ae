# Bug 620: a failed sync was built upon

Found by: outside testing.

**How it showed.** A thin disk's pool filled, and a sync failed. `abreast` was started again without a reboot, and served. After the next power cut that disk was damaged, and with it all that a lone replica had confirmed.

**Cause.** Linux keeps the pages of a failed write, and calls them clean. The survey read the failed commit from the page cache, synced it, which wrote nothing, and the log went on behind a hole. A crash of the server did the same within one process.

**Fix.** Each survey first drops the cached pages of its segments, and so does each reading of the input log. What is left is on the disk, or is dirty, and then the sync that follows writes it or fails. `abreast save` uses the same survey.

Not chosen: `O_DIRECT`, which some file systems refuse, and writing the last frames again, which touches sectors that may have been synced. The kept record and an archive are new files at each write, so they build on nothing. A failed write of the kept record is now repeated.

**Test.** `test_nothing_is_built_on_a_commit_that_only_the_page_cache_has` in [test_bad_disks.py](../../tests/system/test_bad_disks.py).
