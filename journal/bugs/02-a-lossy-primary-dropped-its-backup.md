# A primary that lost a fifth of its frames dropped its healthy backup

**How it showed.** Clients waited for many seconds behind the bad card, and that machine's death lost the state.

**Cause.** That of [bug 1](01-a-primary-whose-card-failed-dropped-its-backup.md). One answer in 250 ms acquitted a primary, and the link's repeats passed for congestion, which excused it.

**Fix.** Each replica counts the probes that it misses, less three for each that its partner misses. One makes it doubtful, and 14 sick, on which a primary yields. Only a queue that an *answered* probe has shown excuses it. Comparing the misses in a fixed window was rejected on paper: on a path that loses 1% for both, four against none is common.

A tester then still had the backup dropped, at 45% loss and 60,000 requests/s, and often with the fast profile. The link fell silent before any miss had been counted: late acks had ended the primary's lease, so it had stopped probing, and it was leaving the answers unread behind the input that it pushed back. Now it probes for as long as it hears its backup, and reads the answers whenever input waits for the backup. And once a partner is overdue, 13 probes go out in quick succession, all of which must be answered.

A policer may lose the frames of whichever machine is the primary. So a replica that has twice taken over for loss, and not been well since, no longer yields for it.

**Cost.** At 20% loss the verdict takes about 0.7 s, and at 2% several seconds. A machine that was put out for loss stays out while that lasts, for up to 10 s.

**Test.** `PrimaryThatLosesFramesYields`, `AndDoesNotDropItsBackupForASilenceMeanwhile` and the two tests of loss that must change nothing, in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc).

Found by: outside testing.

**A slip in the second fix.** It had the primary read past pushed-back input whenever the backup lagged, to find the gateway's answers, even where no gateway had ever answered. `Case11.InputIsPushedBackWhileOutputIsHeld` failed for that.
Now it does so only with a gateway. That input then waits in the replica's own bounded queue, and `Case11.InputIsPushedBackThoughTheGatewayIsProbed` shows that the guest is still given none of it.

**Bit errors,** which spare small frames, got past the probes: a tester lost the state with 10% of full-sized frames lost. [The check of the cards](107-a-primary-with-a-slow-card-never-yielded.md) sends large ones, and a primary that loses 2% of those, and four times as many as its backup, yields when the pair must part.
That sees only the way out. `PrimaryWhoseCardLosesOnlyLargeFramesYields` shows it.
