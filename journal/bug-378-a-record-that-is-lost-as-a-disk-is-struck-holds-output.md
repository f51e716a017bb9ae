# Bug 378: a record that is lost as a disk is struck holds output

Found by: the simulator, in 1 of about 100,000 fresh seeds.

**How it shows.** The primary asks etcd to strike its backup's slow disk, and etcd is emptied 3 ms later. Output is then held for over 1 s.

**Cause,** by the trace and by reading. Output can't do without that disk until the primary knows that the record has dropped it, and a swap whose outcome is unknown silences the primary. Neither can be settled until the record is restored.

**No fix keeps both promises.** While the swap's outcome is unknown, the backup may have taken over before etcd forgot, or the slow disk may still be listed in what an operator restores. So nothing may leave without that disk.
Once the strike is known, one disk counts, and [an answer that etcd has not noted could be lost unseen](bug-211-a-disk-that-has-lost-its-last-writes-can-serve.md#a-sole-disk). So output now waits whenever the record is lost while one disk counts, and not only in those milliseconds. That takes two faults, and so is outside P3.

**Test.** `APairOutlastsTheLossOfItsRecordWhileADiskIsStruck` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
