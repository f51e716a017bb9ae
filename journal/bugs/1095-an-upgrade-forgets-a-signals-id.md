# Bug 1095: the upgrade from 0.1.0 forgets a signal's id

**Found by** outside testing.

**How it showed.** `abreast signal USR1 --id 7` was given under 0.1.0, and repeated after the upgrade. The server got the signal a second time.

**Cause.** Since [bug 1071](1071-a-signal-was-taken-for-another.md) an id stands for one signal. 0.1.0 kept the bare id, which now means SIGHUP.

**Why it is left.** The old state doesn't say which signal an id was of. To honour it for all of them would bring bug 1071 back, in which a signal is said to be given and is not. An id is for repeating a command that has just failed, so the changelog says to settle any such before the upgrade.
