# Bug 100: a late answer from etcd passed for being in touch with it

Found by: the simulator, at a fresh seed.

**How it showed.** A backup was cut off from etcd while an answer was still on its way. The status said `protected` for over 1.5 s more.

**Cause.** The time without etcd was counted from when the last answer came.

**Fix.** It is counted from when that request was sent, as a lease is.

**Cost.** With an etcd that takes over a second to answer, the pair no longer counts as protected.

**Test.** `LateAnswerDoesNotShowThatItIsStillInTouch` in [arbiter_session_test.cc](../../src/protocol/seats/arbiter_session_test.cc).
