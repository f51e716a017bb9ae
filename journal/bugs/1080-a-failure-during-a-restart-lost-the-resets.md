# Bug 1080: a failure during a restart lost the resets

Found by: outside testing.

**How it showed.** A server dials its issuer first, and listens 6 s later. After `abreast restart`, the primary was killed in between, or the power failed. The new server carried on, but 20 waiting clients of the old one had no RST 30 s later, in 3 of 3 runs. Nothing was lost.

**Cause.** The RSTs of [bug 910](910-a-restart-resets-no-waiting-client.md) waited in one process's memory until the new server listened. But a server that dials is saved before that, and from then on the old one can't come back.

**Fix.** They are due as soon as the new server listens, is saved alone, or is cut for a joiner. They then travel with that checkpoint, like any recent RST, and pass the gate only once it is on disk.
Sending them when the wait for the server runs out, after 20 s, would have been wrong: output that waits forces a save, which would give up the old state for a server that is still filling its memory.

**A gap, found by outside testing as bug 1174.** With `when_alone = "pause"` and no backup, the new server is saved without a lease, and the RSTs were only looked at once there was one. After a power cut 20 of 20 clients waited. They are now noted for the save either way, and `test_and_so_they_are_if_the_new_server_was_saved_without_a_lease` shows it.

**Cost.** A client of such a server that dials again at once is refused until the server listens, as after a plain restart.

**Test.** `test_waiting_clients_are_reset_though_the_power_fails_before_a_server_that_dials_listens` in [test_restart.py](../../tests/system/test_restart.py). It failed 2 of 2 times without the fix, and passed 5 of 5 with it. The simulator has no restarts, so it has no check of this.
