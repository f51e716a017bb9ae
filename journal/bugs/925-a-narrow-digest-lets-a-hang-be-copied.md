# Bug 925: a narrow digest lets a hang be copied

Found by: outside testing of the fix of [bug 793](793-a-hang-at-a-descriptor-is-copied.md), before its release.

**How it showed.** A worker hung on the primary alone, while its twin did 400 jobs. No answer differed, but the twin was overwritten for its drift, and the survivor of a kill had done none.

**Cause.** The digest of the threads' waits was a sum modulo 127, tried at every cut. Each job moved the twin's on by one, so the two had to meet.

**Fix.** It is a hash of 64 bits, which the guest leaves in `Control` at each cut.

**Test.** `ThatGoOnWakingEachOtherNeverHaveTheSameDigestAgain` in [threads_test.cc](../../tests/guest/threads_test.cc).
