# Bug 683: some refused calls were not named

Found by: outside testing.

**How it showed.** `fallocate` with `KEEP_SIZE` or `PUNCH_HOLE`, and `bind` of a Unix socket without a name, failed with no entry in `refused_calls`.

**Cause.** Both returned a bare error, as if it were Linux's own.

**Fix.** Such a socket is given a name, as on Linux. `fallocate` still gives `EOPNOTSUPP`, as some of Linux's file systems do, and is named.

**Tests.** `test_a_hole_that_cannot_be_punched_is_named` in [test_volumes.py](../../tests/system/test_volumes.py), and [small_differences.cc](../../tests/guest/small_differences.cc).
