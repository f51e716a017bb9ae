# Bug 377: a primary waits for a partner that has lost its disk

Found by: the simulator, in 1 of about 100,000 fresh seeds.

**How it shows.** A primary is cut off from everything for 2.1 s, just as it enrols a joiner. The joiner's disk is wiped meanwhile. The primary then stays silent, and says that the other may have gone on.

**Cause.** A lone primary never inspected etcd's members. So one that was cut off as it enrolled its first backup could not show afterwards that they had run throughout, and a machine whose disk is empty can't testify. We had first taken the wait for unavoidable.

**Fix.** A lone primary inspects each member once, and keeps doing so from when a joiner's disk counts. It still waits if most members were restarted in between, as it must.

**Test.** `APrimaryGoesOnAfterItsJoinerHasLostItsDisk` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
