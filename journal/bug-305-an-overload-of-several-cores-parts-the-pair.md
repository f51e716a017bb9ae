# Bug 305: an overload of several cores parts the pair

Found by: runs of the sale load.

**How it showed.** With storage and four cores or more, load alone dropped the backup, because "the link to the backup is too slow". Here that happened in 3 of 4 runs of
`./run bench sale --cores 5 --threads 5 --work 16 --rate 130000 --cards 2000000 --connections 20000 --seconds 15`, on 16 cores that other work shared.

**Cause.** A cut waits while the cores together have over 1,024 pages left to protect, and a core was woken for that only if it had over 320 itself. Once input was pushed back, nothing else woke them. A trace showed 1,050 pages, unchanged until the verdict.

**Fix.** Such a cut wakes every core that has pages left. None of 3 runs then dropped the backup. No test but that benchmark holds this.

**A wrong guess.** I first took it for strain, since the primary's rest before a cut, and its own guest's way there, counted against the backup. A rule that left them out was built, and not taken. No trace showed that strain to reach a verdict,
and with the rule a script of bug 177 failed 15 of 200 seeds, where 8 had.

**Open.** Two of those three runs had a failover instead. The primary's guest "was stuck", "left a client waiting", or was "much slower than the backup's". Twins that race do unequal work: in one trace the primary's was busy for 90% of the time, and its twin for 13%, for half a second. The shared cores may be part of it.

**Test.** `NorOneWhoseRacingTwinHasLessToDoForAMoment` in [controller_test.cc](../src/protocol/flow/controller_test.cc) is expected to fail. It has only the last of those three verdicts.
