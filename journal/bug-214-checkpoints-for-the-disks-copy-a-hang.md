# Bug 214: checkpoints for the disks copy a hang

Found by: outside testing.

**How it shows.** A thread hangs on the primary alone, before any client needs it. Without storage the twin later answers, and takes over: 3 runs of 3. With storage nobody answers, and the status says `protected`: 3 of 3.

**Cause.** [Bug 6](bug-06-a-deadlock-was-copied-over-the-healthy-twin.md) needs a checkpoint between the hang and the request. With storage every answer brings one, and the backup installs each, though the twins have not differed.
[The gate](output-waits-behind-the-comparator.md) was chosen so that the guards would keep a running twin. That overlooked how often the twin would be overwritten.

**Open.** A checkpoint that no miscompare has forced could go to the backup's shadow and disk, and leave its guest alone. The offsets and the RSTs would then be kept for the disk apart from the guest's. A log of inputs would make such checkpoints rare, too.

**Test.** `Threads.test_nor_is_it_by_the_checkpoints_that_storage_takes` in [test_threads.py](../tests/system/test_threads.py), which is expected to fail.
