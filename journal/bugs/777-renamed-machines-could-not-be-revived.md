# Bug 777: renamed machines could not be revived

Found by: a check of the operator's tools.

**How it showed.** Both machines were renamed while the service was stopped. `--revive` reported success, and nothing served.

**Cause.** That of [bug 636](636-swapped-disks-could-not-be-revived.md).

**Fix.** The same.

**Test.** The same.
