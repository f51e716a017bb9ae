# Bug 473: a failed replay and a silent member of etcd keep the other disk waiting

Found by: one of 20,000 fresh seeds with the input log. The script fails with 10 of 200 seeds.

**How it shows.** The server draws random numbers unseen, and the power is cut. The primary's replay never matches its log, so the backup's disk should get its turn.
But one member of etcd doesn't say what it remembers, and the backup's machine waits for an operator. Its note says so. Nothing is lost.

**Cause,** by the trace and by reading. A recovery does without a silent member only if each other machine shows by its disk that it has not gone on. A machine whose replay is in doubt makes way by showing no disk at all: see `Recovery::testify`.

**Fix.** Its testimony now says that it makes way, which it does only with a disk that counts and has not gone on.

**Test.** `TheOtherDiskServesAfterAFailedReplayThoughAMemberIsSilent` in [scripted_test.cc](../../tests/sim/scripted_test.cc).
