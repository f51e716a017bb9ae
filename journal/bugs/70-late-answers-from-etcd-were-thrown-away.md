# Bug 70: late answers from etcd were thrown away

Found by: outside testing.

**How it showed.** With etcd's disks taking 115 ms to sync, the pair said `protected`, and a takeover stalled clients for up to 7 s.

**Cause.** Writes took 0.2 to 0.5 s. One in 1.25 s that beat the timeout of 300 ms was enough for `protected`. A takeover needs two or three in a row, and each that came later was thrown away.

**Fix.** There is now a margin between what `protected` demands and what a takeover can use. For 5 s after any answer has taken half of the timeout, requests are awaited for twice the timeout.
Such a late answer counts for a swap or a lease, but not as being in touch. So `protected` still takes answers within the timeout. With a prompt etcd nothing changes.

A tester then showed the same stalls with syncs of 135 to 150 ms, where one lucky answer still made the pair `protected`. So an answer now counts only if none has been late for 600 ms.

**Cost.** One late answer can take `protected` away for a moment. If a slow etcd then fails altogether, each request to it hangs for twice as long.

**Test.** `SlowEtcd.test_a_takeover_uses_answers_that_come_a_little_late` in [test_arbiter.py](../../tests/system/test_arbiter.py), and `ArbiterSessionTest.NorDoesALuckyAnswerAmongLateOnes`.

## The stalls of 20 s

A rerun of the first case, with syncs of 115 ms, still found the pair `protected` in 8 of 28 tries. Three of those takeovers kept a client waiting until it gave up, after 20 s, one of them at `73d70db`. The others took 0.8 to 1.7 s.

**Cause.** There were two. The 600 ms without a late answer can be luck too.
And the fix above had made the stall worse. After an outage of everything, a backup defers to its primary for a moment, since that has what clients sent meanwhile. The backup knew an outage by being out of touch with etcd.
Late answers now kept it out of touch, though each write succeeded. So it deferred to a dead primary for as long as etcd stayed slow.

**Fix.** One question had served two purposes, and now each has its own. A backup defers only if etcd has not answered at all, not even late.
And once a request is late that was sent after another late answer had come, the pair is not `protected` until 5 s have passed without one. One hiccup, which delays all that are on their way, costs no more than before.

**Cost.** After such a spell `protected` comes back about 4 s later, and a switchover waits for it.

**Test.** `test_a_backup_whose_answers_have_long_been_late_still_takes_over` and `test_a_lucky_second_among_late_answers_is_no_protection` beside the first, and `ArbiterSessionTest.LatenessThatRecursIsRememberedButIsNoOutage`.
