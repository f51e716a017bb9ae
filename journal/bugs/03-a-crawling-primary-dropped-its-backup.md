# A crawling primary dropped its healthy backup, if the server had work on a timer

**How it showed.** With a server that its timers kept half busy, a primary that ran for a twentieth of the time went alone, again after each join.

**Cause.** A crawl is found by comparing the shares of time in which the twins are busy. But the backup's timers drew batches at the backup's pace, so it stayed over half busy, and the primary could not be twice that. The wait was then blamed on tracking the guest's writes, which counts against the backup.

**Fix.** The backup's timers draw a batch only once the primary's guest has caught up, as its own do. So the twin idles beside a crawler, and the shares compare their speeds again. Tracking is no longer blamed for a guest that is starved of the processor. See also [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md).

**Cost.** The primary reads its guest's processor time every 10 ms.

**Test.** `TwinsTimersDoNotBuryAGuestThatIsBehind` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.
