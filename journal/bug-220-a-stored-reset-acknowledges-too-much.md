# Bug 220: a stored RST acknowledges a byte that the state lacks

Found by: one of the simulator's seeds in `./run test`.

**How it shows.** Both twins reset a connection, the backup's after 1,049 bytes and the primary's after 1,048. The RST leaves. After a later power cut the service comes back from the backup's disk, and repeats the RST with the backup's ACK, which the checkpoint doesn't bear out. The script fails with 1 of 40 seeds.

**Cause.** By the trace, the backup kept its own guest's RST past the checkpoint that replaced that guest's history, and stored it. The code was not read for why.

**Test.** `ARepeatedResetAcknowledgesOnlyWhatTheStateHas` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
