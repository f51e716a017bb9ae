# Bug 652: a deploy dropped clients unasked

**Found by** outside testing.

**How it showed.** A server that closed its clients as it ended was deployed without `--yes`.

**Cause.** Only connections that were left open counted as lost.

**Fix.** Those that the server closes after SIGTERM count too.

**Test.** `test_a_connection_that_the_old_build_closes_as_it_ends_is_not_lost_unasked`, in [test_deploy.py](../../tests/system/test_deploy.py).
