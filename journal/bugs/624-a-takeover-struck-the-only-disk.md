# Bug 624: a takeover struck the only disk

Found by: outside testing.

**How it showed.** A pair whose backup had no storage was `protected`. A power cut took the primary 0.5 s before the rest, and no disk could serve afterwards.

**Cause.** A lone primary without storage took that for an operator's wish to turn storage off, however it had come to be alone.

**Fix.** The last disk goes only on an operator's act: both replicas have no storage, or the machine with that disk was asked to leave. After a failure, answers wait until a machine with a disk has joined, as they do for any last disk. Such a pair has the obstacle `replica_without_storage`.

The obstacle alone would only have warned of the loss. To hold output after an orderly departure too would have made clients wait through a restart whenever storage is turned off.

**Cost.** In such a pair, the loss of the machine with storage is an outage until it, or a spare, has joined.

**Test.** `BackupWithoutStorage` in [test_power_cuts.py](../../tests/system/test_power_cuts.py).
