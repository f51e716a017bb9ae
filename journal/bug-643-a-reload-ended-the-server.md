# Bug 643: a reload ended the server

**Found by** outside testing.

**How it showed.** `systemctl reload abreast` made a JVM exit, and the disks got a checkpoint of it on its way out.

**Cause.** Any signal that had a handler was given.

**Fix.** `abreast signal` first rehearses the signal with a deploy's trial: on the primary alone, with a frozen shadow, for one second of the server's clock. Then the guest is always rolled back, and the signal is given only if the server lived. Keeping the trial's state would have made clients wait for that whole second. A rehearsal can hurry the clock from timer to timer.

At first a server that slept for over a second before it ended was not found out. The rehearsal now goes on to two minutes, in about 40 growing steps, which outlasts the 90 s that systemd gives a server to end. A soft stop, which ends the server only once its clients have left, shows by its closed listener.
A server that goes on listening, and ends later still or of a later request, has answered clients with the signal in its state by then. No rollback may cross that, so it is a crash like any other: bug 82.

**Test.** `test_a_signal_that_would_soon_end_the_server_is_refused` and `test_one_that_would_end_or_deafen_the_server_much_later_is_refused`, in [test_signal.py](../tests/system/test_signal.py).
