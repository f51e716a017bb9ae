# Bug 932: an excused job is copied

Found by: outside testing, before its release.

**How it showed.** A job took the twin 0.8 s, and never ended on the primary. A client asked about it just after the twin had finished. About once in 20 tries the endless job was copied.

**Cause.** [The excuse for a long job](603-a-periodic-job-passes-for-a-hang.md) ends when output differs. But it was given at a cut whose own output had yet to be compared.

**Fix.** That excuse only lets the guest through the cut, which is then [in doubt](06-a-deadlock-was-copied-over-the-healthy-twin.md#doubt-never-overwrites). Nor does such a job pass for a helper that spins, as it could for a second.

**Test.** `Runaway.NorIfItsTwinHasJustFinishedThatJob` in [answer_guard_test.cc](../../src/protocol/guards/answer_guard_test.cc).
