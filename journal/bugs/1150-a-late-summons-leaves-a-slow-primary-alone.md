# Bug 1150: a late summons leaves a slow primary alone

Found by: outside testing, with bug 600's case on crowded cores. It is open.

**How it shows.** Three machines have no storage, and the primary's link falls to 10 Mbit/s. It puts its sound backup out, and can't fill the warm spare. The spare asks the standby to take over, but that joins the primary instead, which then goes alone and dies with the state. That happened in 7 of about 50 trials, with 3 to 5 labs on four cores.

**Cause.** A summons needs a new link, with its handshakes. On crowded cores that took 16 to 183 ms. The spare waits 150 ms for the claim, and then gives up its join, which ends that call too. It summons again only 300 ms after the first time.
By then the standby has taken the spare for dead, and is dialling or joining the primary, and so accepts no call. The primary's overtime ends during that join. Two traced losses both went so: the standby accepted the first call after about 140 ms, and the spare hung up at 150.

**An attempt.** The spare kept its call for 280 ms. And a standby that some machine had lately asked for its testimony waited 100 ms longer before it dialled the primary. With two labs of each build at once, on three cores:

| | as it is | with that |
|---|---|---|
| Trials that lost the state | 2 of 20 | 0 of 24 |
| In the first 38 trials, first summonses that were cut off or took over 150 ms, and still led to a claim | 0 of 2 | 2 of 2 |

That is promising, but the counts are too small to show it. It only moves two timers, and takes the 100 ms from the standby's own turn, which is what saves the state if the spare is the faulty machine. The simulator has not judged that, so it has not been kept. This is not a failed attempt.

**A design, untried.** The spare could open its link to the standby while the primary still has its turn, so that a summons is one message. A replica has only one link today.

**Test.** `ALateSummonsStillReachesItWhileItsOwnJoinGetsNowhere` in [standby_test.cc](../../src/protocol/roles/standby_test.cc) is expected to fail. It shows only that such a standby takes no call.
