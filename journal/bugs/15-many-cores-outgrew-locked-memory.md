# Many cores outgrew the locked memory

**How it showed.** A server on several cores could never be protected, or its lone primary was ended as a backup came. The message blamed overcommit.

**Cause.** Each core's fault log locked 4 MiB. If the first could not be had, scans were used, but a later one's failure was thrown out of the main loop. The unit's 64 MiB ended at 16 to 20 cores.

**Fix.** The rings are halved until all can be locked, down to 64 KiB. Failing that, all cores use scans, and the message names `LimitMEMLOCK`. Nothing that fails there [ends the replica](14-a-joiner-ended-a-lone-primary.md).

**Cost.** A smaller ring is sooner overrun, and each overrun costs a scan. With the unit's limit, 32 cores get 1 MiB each or more.

**Test.** `LockedMemory` in [test_last_copy.py](../../tests/system/test_last_copy.py).

Found by: outside testing.
