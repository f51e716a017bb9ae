# In periodic mode a primary whose guest crawled never yielded

**How it showed.** Clients waited for 4 to 9 s, and the backup was mostly dropped.

**Cause.** A crawl was found only by comparing the two guests, and in this mode the backup's doesn't run.

**Fix.** The guest's processor time stands in for its twin. One that is mostly busy, and has had the processor for under a third of that time, crawls. Two takeovers that don't help end the swapping, as in [bug 2](02-a-lossy-primary-dropped-its-backup.md).

**Cost.** A crowded host may cost two failovers. A processor that is merely slow still shows nothing in this mode.

**Test.** `PrimaryWhoseGuestIsStarvedOfTheProcessorYields` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
