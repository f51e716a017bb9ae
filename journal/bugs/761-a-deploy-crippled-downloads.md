# Bug 761: a deploy slowed a distant download a hundredfold

Fixed. Found by: a tester.

**How it showed.** At 80 ms and 1% of loss, 8 MB that took 1 s took 9 to 28 s after a deploy.

**Cause.** The hand-over restored up to 3,000 segments, but no `Download`. Only a write that took bytes made one, and the buffer had no room for such a write. So SACK blocks were ignored, and one hole was mended in each round trip.

**Fix.** The next build makes the `Download` as it takes the connection, by the same rule as a write. The slowest 8 MB of three deploys then took 2.3 s, as with switchovers, in one run.

**Test.** `Succession.ADownloadsHolesAreStillMendedInOneRoundTrip` in [succession_test.cc](../../tests/guest/succession_test.cc).
