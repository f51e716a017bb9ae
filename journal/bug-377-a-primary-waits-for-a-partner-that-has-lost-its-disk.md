# Bug 377: a primary waits for a partner that has lost its disk

Found by: the simulator, in 1 of about 100,000 fresh seeds.

**How it shows.** A primary is cut off from everything for 2.1 s, just as it enrols a joiner. The joiner's disk is wiped meanwhile. The primary then stays silent, and says that the other may have gone on.

**Cause,** by the trace and by reading. The members of etcd that answer can't prove that they forgot nothing, and a machine whose disk counted and is now empty can't testify. To wait is safe by rule 17, but the simulator expects the pair to recover unaided.

**Test.** `APrimaryGoesOnAfterItsJoinerHasLostItsDisk` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
