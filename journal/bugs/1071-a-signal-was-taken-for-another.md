# Bug 1071: a signal was taken for another that had the same id

Found by: outside testing, by reading.

**How it showed.** After `abreast signal HUP --id 7`, the command `signal USR1 --id 7` said that the server had been given SIGUSR1. It had not. A script that uses its run's number as the id would meet that.
And after `abreast restart`, a repeat of an id gave the signal again, though the manual says exactly once.

**Cause.** The guest remembers only numbers. A deploy handed them over, and a restart did not.

**Fix.** The host mixes the signal into the number that the guest is given, so that works with every runtime. To refuse the second command would have been as true, but its meaning is plain.
A restart hands the numbers over. The server's files outlast it, and with them what a signal has done.

**Cost.** SIGHUP's numbers are as before. The id of another signal that 0.1.0 has given is not known again after the upgrade. A restart from that release's runtime forgets all.

**Test.** `test_an_id_stands_for_one_signal_and_outlasts_a_restart` in [test_signal.py](../../tests/system/test_signal.py).
