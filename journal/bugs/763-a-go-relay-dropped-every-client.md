# Bug 763: a relay in Go dropped every client

Fixed. Found by: a tester.

**How it showed.** `io.Copy` from a TCP connection gave "splice: function not implemented".

**Cause.** The runtime refused `splice` with `ENOSYS`. Go reads and writes instead only after `EINVAL`.

**Fix.** `splice` is refused with `EINVAL`, as Linux refuses files that can't be spliced. The operator is still told. The tester's relay now passes its bytes on.

**Test.** `test_splice_fails_in_the_one_way_at_which_go_copies_by_itself` in [test_go.py](../../tests/system/test_go.py). It checks only the error, since the tests have no compiler for Go.
