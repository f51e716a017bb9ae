# Bug 823: a slow handler passed the rehearsal

**Found by** a tester of the fixes.

**How it showed.** A handler that computed and then exited was given its signal, and the service crashed for good.

**Cause.** The rehearsal hurried the server's clock past a thread that was computing.

**Fix.** Such a thread gets real time. If one still computes after 1 s, the signal is refused. So a server that is never idle needs `--unrehearsed`.

**Test.** `test_and_one_whose_handler_is_still_computing_when_the_rehearsal_ends`, in [test_signal.py](../../tests/system/test_signal.py).
