# Bug 790: an endless job is copied

Found by: a review of the fix of [bug 603](603-a-periodic-job-passes-for-a-hang.md), before its release.

**How it showed.** A request computed for 1 s, and on the primary alone for ever. Its client got no answer, not even after a takeover.

**Cause.** The primary was excused for as long again as its twin's job had taken. But the twin's answer had no match, so a checkpoint was installed meanwhile, with the endless thread in it.

**Fix.** The excuse holds only once the batch in which the twin's job ended has been compared, and while no output differs. So it is only for checkpoints that stay aside.

**Test.** The last in [runaway_guard_test.cc](../../src/protocol/guards/runaway_guard_test.cc).
