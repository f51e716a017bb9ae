# Bug 933: a mapping of one of the machine's files could not grow in place

Found by: outside testing, of [the fix of bug 820](820-a-grown-mapping-missed-appended-bytes.md).

**How it showed.** `mremap` without `MREMAP_MAYMOVE` gave `ENOMEM`, though the addresses behind the mapping were free.

**Cause.** That fix reads such a mapping whole when it grows, and could do so only at new addresses.

**Fix.** One that may not move is mapped afresh where it is, as by `MAP_FIXED`.

**Test.** `test_so_does_one_that_may_not_move` in [test_volumes.py](../../tests/system/test_volumes.py).
