# Bug 830: a slow primary is blamed, but goes late

Found by: one of the gate's seeds of overloads.

**How it shows.** With the fast profile, the primary's guest becomes six times slower. After 1.5 s it still serves, though its status says "the primary's guest is much slower than the backup's". No answer was wrong, and both copies were kept.
The script fails with 4 seeds of 300. So it does on `bcbca326`, before the gate to going alone, and the same seed is among them.

**Cause.** Not traced. Six is the least slowness that the simulator calls a crawl, so this may be the edge of [bug 147](147-a-crawling-primary-stays-under-a-light-load.md). No fix was tried.

**Test.** `APrimaryThatIsSixTimesSlowerGoesInTime` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail.
