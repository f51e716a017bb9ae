# Bug 700: a failed join costs a spare its warmth

Open. Found by: reading, while [bug 600](bug-600-a-sick-primary-outlasted-its-turn.md) was fixed. A tester then saw it.

**How it shows.** A faulty winner welcomes the spare and can't fill it. The sound standby claims the service, but the spare must now compare every page. With an image of GiBs that outlasts the overtime, so the claimant serves alone until the join ends.
With a small guest and the primary's link at 10 Mbit/s, the second join took 0.4 to 0.5 s. Clients waited for over 2 s in 8 of 9 trials, against 3 of 5 before that fix. With two labs on three cores the claimant went alone in 3 of 5.

**Cause.** A resync voids the copy's version as it begins, and a joiner that fails becomes a new spare, with a new guest.

**A fix to try.** Keep the version until the first install, and have the spare name the pages that the failed join changed or cleared, as a standby does. The sender already takes such a list.
The spare must then keep its guest, and turn to the claimant without opening its store anew. A first version of that passed this test and 1,000 seeds with three machines. It is not in the product, since it has had no verifying lab.

**Test.** `StaysWarmThroughAJoinThatFails` in [feed_sender_test.cc](../src/protocol/checkpoint/feed_sender_test.cc) is expected to fail.
