# Bug 470: a standby's resync never ended

Fixed. Found by: a review's labs, which stopped either replica for a moment, again and again, and compared whole images after each rejoin.

**How it showed.** With `when_alone = "pause"` and a link of 0.4 ms, the standby began to rejoin, and the log soon said that the guest changed its memory faster than the link carried it. The service then stood still for as long as it was watched, over a minute. No answer was wrong.

**Cause.** Over a link of more than 0.1 ms, a resync ends only once the joiner has said that it has caught up. The joiner said so only when at most 16 of its guest's pages waited to be protected.
A spare's guest has never run, and has none. A standby's had 21 to 221, and was parked, so it protected no more.

**Why no test had seen it.** The labs' standbys all had a shorter link, and the simulator's guest protected its pages even while it was parked.

**Wrong guess.** That the short resync of [bug 451](451-a-try-of-another-pair-ends-alone.md) had brought it. The build from before that hung too.

**Fix.** A standby doesn't wait for those pages, which its install takes anyway. Of four labs with up to eight rejoins each, three hung before, and none after.

**Tests.** The simulator's parked guest now protects pages only when it is told to, and the planted bug is `standby_awaits_its_backlog`. [test_pair_rule.py](../../tests/system/test_pair_rule.py) has such a lab.
