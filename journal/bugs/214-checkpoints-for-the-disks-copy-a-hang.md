# Bug 214: checkpoints for the disks copy a hang

Found by: outside testing.

**How it shows.** A thread hangs on the primary alone, before any client needs it. Without storage the twin later answers, and takes over: 3 runs of 3. With storage nobody answers, and the status says `protected`: 3 of 3.

**Cause.** [Bug 6](06-a-deadlock-was-copied-over-the-healthy-twin.md) needs a checkpoint between the hang and the request. With storage every answer brings one, and the backup installs each, though the twins have not differed.
[The gate](../output-waits-behind-the-comparator.md) was chosen so that the guards would keep a running twin. That overlooked how often the twin would be overwritten.

**Fix.** A checkpoint that only the disks want goes to the backup's shadow and store, and its guest goes on as it is. The backup decides, once both guests are at the cut, since only it knows whether they have differed.
It installs as before after a miscompare, a setback or a call that only one guest has paused, and once the twins of a server with one thread have drifted far. The primary's offsets are kept aside until then. So the twin is overwritten about as often as without storage.

The disks do get the hang. The twin's first checkpoint after its takeover replaces it, but a power cut before then brings it back.

**Test.** `Threads.test_the_checkpoints_that_storage_takes_do_not_copy_such_a_thread` in [test_threads.py](../../tests/system/test_threads.py). The simulator compares each such checkpoint with the primary's image.
