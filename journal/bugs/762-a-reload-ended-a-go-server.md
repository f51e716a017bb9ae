# Bug 762: a reload ended a Go server

**Found by** a tester of clients and servers.

**How it showed.** SIGHUP killed both twins.

**Cause.** Go handles every signal, and raises SIGHUP again with its default action.

**Fix.** The rehearsal of bug 643 shows it. At first that cost the primary its guest, since only SIGTERM's default action was kept from ending the process. Now each of an operator's signals is. At first the rehearsal also hurried past a handler that was still computing.

**Test.** `test_so_is_one_whose_handler_computes_and_then_raises_it_again`, in [test_signal.py](../../tests/system/test_signal.py).
