# Bugs 911 and 912: a program that could not load ended every machine

**Found by** outside testing.

**How it showed.** The server's program had been removed, or replaced by a build that lacked a library. `abreast restart` then took a healthy service down until that was mended (911). And after a power cut every machine whose file named such a program exited, as did a spare that had missed a deploy (912).

**Cause.** A machine needs some guest before it can learn which release the service runs, and it took that from its file. The fix of bug 650 fell back on a note of the last release, but only if the program could not even be opened, and only on a machine that had loaded one before.
The order to restart was used up only by a restart that had got as far as its claim.

**Fix.** A machine that can load nothing else parks `/bin/true`, and takes up the service's release like any machine that has missed a deploy. That replaces the note. It still exits if the service has yet to start, since the file is then all there is.
A restart whose new guest doesn't load brings the old state back from the disk, with its connections, and uses up the order. The command says so. That also covers the rest of bug 824, where another machine's file names a missing program.

Having the primary load the program beforehand would spare clients those seconds. But any machine may be the one to restart, so the way back is needed anyway.

A missing `guest.folder` still ended the machine, since even the placeholder was started there. But a state has its own working folder, and the process's real one matters only to a server that starts.
So a guest that is to be given an image now starts in `/` if the folder is missing. A deploy, a restart and the first start still need it.

**Tests.** `test_a_program_that_cannot_be_loaded_costs_neither_the_state_nor_a_machine` and `test_a_power_cut_after_the_servers_first_folder_was_removed_costs_no_machine`, in [test_restart.py](../../tests/system/test_restart.py).
