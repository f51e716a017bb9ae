# Bug 139: a surge of requests costs a sound backup

Found by: a tester of this round.

**How it shows.** Two equal machines had the main load, and then 150,000 requests/s for 4 s. In both of two surges the backup was dropped, because it "could not keep up", and clients waited for up to 14 s. The primary was killed 0.3 s after the second drop, and the state was lost.

**Cause.** By reading. When both guests are saturated, the one that is a little slower falls behind. Input is pushed back only at twice the lag limit, so its lag stays over the limit, and that adds up to a verdict. The primary alone would be hardly any faster.

**Open.** No fix has been tried. One would be to push input back below the lag limit while the primary is saturated too, and the backup doesn't crawl beside it.

**Test.** `NorDoesItCostABackupThatIsSlowerByAHair` in [controller_test.cc](../src/protocol/flow/controller_test.cc) is expected to fail.
