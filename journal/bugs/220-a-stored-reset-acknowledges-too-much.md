# Bug 220: a stored RST acknowledges a byte that the state lacks

Found by: one of the simulator's seeds in `./run test`.

**How it shows.** Both twins reset a connection, the backup's after 1,049 bytes and the primary's after 1,048. The RST leaves. After a later power cut the service comes back from the backup's disk, and repeats the RST with the backup's ACK, which the checkpoint doesn't bear out. The script fails with 1 of 40 seeds.

**Cause.** A backup that keeps a checkpoint aside, for its disk alone, stores its own guest's RSTs with the primary's image. Two RSTs that pass the comparison may still differ in their ACKs.

**Fix.** A backup keeps a checkpoint aside only if both twins have made the very same RSTs. Otherwise it installs that, and stores the primary's.

**Test.** `ARepeatedResetAcknowledgesOnlyWhatTheStateHas` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
