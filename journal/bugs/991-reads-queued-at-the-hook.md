# Bug 991: in an outage, reads queued at the hook

Found by: outside testing, of the second fix of [bug 671](671-sendfile-read-a-stale-volume.md).

**How it showed.** In an outage, 100 callers of `sendfile` took 17 s to fail, and a `read` behind them 16. The manual says 5.

**Cause.** Each of the hook's eight threads waited a second for each file's size.

**Fix.** Once the service has been found silent no file is open any more, so the hook is answered at once.

**Test.** `test_in_an_outage_many_cached_reads_fail_together` in [test_mount_calls.py](../../tests/system/test_mount_calls.py).
