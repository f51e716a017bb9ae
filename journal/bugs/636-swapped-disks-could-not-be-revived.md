# Bug 636: swapped disks could not be revived

Found by: outside testing.

**How it showed.** Two machines' disks had changed places. `abreast restore-record --revive` reported success, and nothing served.

**Cause.** A recovery refused another machine's disk even in a revival.

**Fix.** In a revival [the one judge](../one-judge-of-the-latest-state.md) takes it.

**Test.** `test_disks_that_have_changed_places_are_revived` in [test_disks_without_record.py](../../tests/system/test_disks_without_record.py).
