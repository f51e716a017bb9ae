# Bug 1022: a rollback during the strike of a disk was never repaired

Found by: the simulator, in a script that was written for [bug 378](378-a-record-that-is-lost-as-a-disk-is-struck-holds-output.md).

**How it showed.** etcd was rolled back as the primary asked to strike a slow disk. The pair stayed unprotected for good, though it repairs any other rollback by itself.

**Cause.** A primary whose swap is unsettled did nothing else, and no swap settles at an etcd that has been rolled back.

**Fix.** If the swap only strikes a disk, the primary restores it on its backup's promise, as `abreast restore-record` would.

**Test.** The second script of `APairOutlastsTheLossOfItsRecordWhileADiskIsStruck` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
