# Bug 914: a restart saved a server that never listened

**Found by** outside testing.

**How it showed.** A JVM without its class took a moment to fail. The old state was gone by then, the service crashed for ever, and `abreast restart` said that the server had started anew.

**Cause.** The new server was saved as soon as any output waited, even the RST for an early client, or as soon as a backup joined. That backup then took over with the dying twin, and a primary that has taken over assumes that its server has listened.

**Fix.** A server that was started anew is not saved, and takes no backup, until it listens. One that dials first can't wait for that, since its SYN leaves only after a checkpoint. Nor can one that waits for a file from a mount, hence a limit of 20 s.
The command succeeds only if the primary says that the server has a listener now.

**Cost.** Mounts wait, and early clients are not refused, until the new server listens.

**Test.** `test_so_does_one_that_fails_slowly_while_a_client_dials`, in [test_restart.py](../../tests/system/test_restart.py). The simulator has no restarts.
