# Bug 700: a failed join cost a spare its warmth

Fixed. Found by: reading, while [bug 600](600-a-sick-primary-outlasted-its-turn.md) was fixed. Outside testing then saw it.

**How it showed.** A faulty winner welcomed the spare and couldn't fill it. The sound standby claimed the service, but the spare now had to compare every page. With an image of GiBs that outlasted the overtime, so the claimant served alone until the join ended.
With a small guest and the primary's link at 10 Mbit/s, the second join took 0.4 to 0.5 s. Clients waited for over 2 s in 8 of 9 trials, against 3 of 5 before that fix. With two labs on three cores the claimant went alone in 3 of 5.

**Cause.** A resync voided the copy's version as it began, and a joiner that failed became a new spare, with a new guest and a store that was opened anew.

**Fix.**

- The receiver keeps the copy's version until its first install. If that never comes, it gives the version back, with a list of the pages that the join has changed or cleared. The next sender gets that list, as it does a standby's, so nothing on the link has changed.
- The node keeps its `Spare` while that joins, and goes back to it, with the same guest and the same open store. After 10 s without a feed it starts afresh, since the guest itself may be why its joins fail.

In the same lab, on crowded cores, a second join then took 0.1 s. In 4 of 4 trials nobody released alone.

**Not built.** Leaving the version in place during the join would be shorter. But a thread that throws between changing a page and logging it would then leave a copy that claims what it lacks. Only an orderly end gives the version back.

**What is left.** A spare that has installed the winner's checkpoint, and is then beaten by the standby's claim, has a guest that has run. It still starts afresh. A spare doesn't summon while such a winner is heard, so that takes a winner which fails between the confirmation and its swap.

**Tests.** `StaysWarmThroughAJoinThatFails` and `AndIsSentWhateverThatJoinHadChangedOrCleared` in [feed_sender_test.cc](../../src/protocol/checkpoint/feed_sender_test.cc). The simulator compares the images after each install.
