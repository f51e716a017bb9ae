# Bug 666: the changelog lacked an upgrade step

**Found by** outside testing, by reading.

**How it showed.** A service of `9392a07` has to be started afresh under any later build, and the changelog didn't say so. Both builds called themselves 0.1.0.

**Cause.** The version was not raised when the link's format changed.

**Fix.** This release is 0.2.0. [The changelog](../../CHANGELOG.md) begins with the steps for both earlier builds, and [the manual](../../docs/upgrading.md#from-010) has them in full.

**Test.** [previous_release.py](../../tests/system/previous_release.py) takes the steps for a build with storage. It needs that build, so `./run test` leaves it out.
