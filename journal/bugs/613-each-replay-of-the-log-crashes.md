# Bug 613: each replay of the input log crashes

Found by: outside testing.

**How it showed.** A server crashed by itself in the batch after its last logged answer. Every replay died, `abreast restart` did nothing, and `--revive` dropped confirmed writes.

**Cause.** A replay ends with one more batch, in which each connection reports, and the server ran in that. A restart comes only after the replay. A revival that had been interrupted in any way skipped the whole log.

**Fix.** The runtime runs no thread and fires no timer in that batch. It knows the batch by two flags that no other has together, so its interface is the same. A crash in a replay now counts as one with no input, and a revival then replays all that came before the fatal batch.

Not built: to park at the last logged batch. A cut changes what a batch does, and late ACKs would be missing from the comparison.

**Test.** `test_and_a_restart_of_a_server_that_crashes_in_the_very_next_batch` in [test_input_log.py](../../tests/system/test_input_log.py).
