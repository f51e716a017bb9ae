# Bug 953: a file that differs by design costs failovers

Found by: outside testing of a fix of [bug 154](154-a-dying-primary-was-copied-over-its-twin.md), before its release.

**How it showed.** Each request read a file that differed by machine, and the server shed a third of its clients at random. The pair failed over 4 to 8 times in 40 requests.

**Cause.** Any file that differed was taken for the cause of any close.

**Fix.** It is not, for five minutes after files have differed while the primary dropped nobody. So only a close at the very first difference costs a failover, and in such a server a wrong file goes unnoticed.

**Test.** `DroppedClient.NorIfTheFilesHaveDifferedWithoutHarm` in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc).
