# Bug 956: a long rehearsal blames the signal

**Found by** a tester of the fixes.

**How it shows.** A server that exits after 30 s without input has a harmless SIGHUP refused, as one that would end it. Nothing is lost, and `--unrehearsed` gives it.

**Cause.** The second fix of bug 643 hurries the server's clock for two minutes, in which no packet comes.

**Fix.** Open. That fix stays, since the bug before it lost the server's memory. A design, untried: rehearse again without the signal, and refuse only if the server then lives longer.

**Test.** `test_a_harmless_one_is_given_to_a_server_that_would_end_without_input`, in [test_signal.py](../tests/system/test_signal.py).
