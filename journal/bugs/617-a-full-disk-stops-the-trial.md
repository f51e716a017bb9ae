# Bug 617: a full disk stops the trial

Found by: outside testing.

**How it showed.** The disk of the machine that returned from a crash was full. The other's counted, but nobody was answered, and the status said `serving`.

**Cause.** Only the machine's own disk ended a turn.

**Fix.** A turn ends when the disks that count have it, as output does.

**Test.** `test_the_search_ends_though_the_disk_of_the_machine_that_returns_is_full` in [test_crashes.py](../../tests/system/test_crashes.py).
