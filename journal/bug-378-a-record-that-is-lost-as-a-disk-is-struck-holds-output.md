# Bug 378: a record that is lost as a disk is struck holds output

Found by: the simulator, in 1 of about 100,000 fresh seeds.

**How it shows.** The primary asks etcd to strike its backup's slow disk, and etcd is emptied 3 ms later. Output is then held for over 1 s.

**Cause,** by the trace and by reading. Output can't do without that disk until the primary knows that the record has dropped it, and a swap whose outcome is unknown silences the primary. Neither can be settled until the record is restored.

**Test.** `APairOutlastsTheLossOfItsRecordWhileADiskIsStruck` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
