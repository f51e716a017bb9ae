# Bug 643: a reload ended the server

**Found by** outside testing.

**How it showed.** `systemctl reload abreast` made a JVM exit, and the disks got a checkpoint of it on its way out.

**Cause.** Any signal that had a handler was given.

**Fix.** `abreast signal` first rehearses the signal with a deploy's trial: on the primary alone, with a frozen shadow, for one second of the server's clock. Then the guest is always rolled back, and the signal is given only if the server lived. Keeping the trial's state would have made clients wait for that whole second. A rehearsal can hurry the clock from timer to timer. A server that ends later, or only once a client has acted, is not found out.

**Test.** `test_a_signal_that_would_soon_end_the_server_is_refused`, in [test_signal.py](../tests/system/test_signal.py).
