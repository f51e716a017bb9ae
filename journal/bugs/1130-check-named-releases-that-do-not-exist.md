# Bug 1130: `abreast check` advised releases that don't exist

**Found by** a review of the upgrade's steps.

**How it showed.** Beside a service that `94e9f9b8` ran, `abreast check` said "Install each release in between, in turn". There is none between 0.1.0 and 0.2.0, and the changelog's step is to stop the service, upgrade, and start it.

**Cause.** Only a replica that names no versions was taken for 0.1.0. But its later builds name them, and so got the advice for a skipped release.

**Fix.** Both kinds get one message, which has the changelog's step and names the manual's section.

**Test.** `AServiceOfTheFirstReleaseHasToBeStopped` in [joining_test.cc](../../src/cli/joining_test.cc).
