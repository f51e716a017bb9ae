# Bug 600: a sick primary outlasted its turn

Fixed. Found by: outside testing, in 4 of 4 trials.

**How it showed.** Three machines, with a warm spare. Only the primary's link fell to 10 Mbit/s. It put its sound backup out, went alone beside two sound machines, and then died with the state.

**Cause.** The verdict came late, so the window was its least. The primary timed the window, and the spare timed the primary's turn, with 150 ms between the two.
The spare then became a new spare before it summoned the standby, and that starts a guest, which took 88 to 210 ms. [Bug 338](338-a-primary-that-cannot-send-its-image-goes-alone.md) was the same race, and its fix had only widened the margin.

**Fix.**

- **A primary waits while a pair may yet form,** for as long as P3 allows. The window's 1.1 s is when the address must have stopped moving, for the clients' repeat at 1.4 s. A primary that stays has the requests, and can wait until 1.6 s.
  It does so while its standby writes the record, or a joiner gets on. So a large image is no longer abandoned at the window's end.
- **The standby says whether that is of use.** One that no machine has reached stops writing for 0.4 s. A primary with a dead port can't tell that from a dead link network, but its standby can, and both reach etcd.
- **The spare summons before it starts a guest.**
- **The one link goes round.** A join that stands still is ended if another machine waits, and the standby asks for the link after a claim too. That fixes bugs 474 and 476, and most of 451.

| not built | why |
|---|---|
| The standby's word as a key in the record | The previous release would take such a record for a foreign one. |
| The standby always claims before the window ends | With a dead link network the address would move for nothing, and the winner's input be lost. |
| No deadline while the standby writes | A standby of the previous release never stops writing, and one that learns late times its window late. |
| A standby at every eviction, even with no warm spare | Every death in a pair of two would stall clients for longer, and there is no third machine to decide between the two. |

**Cost.** Where no pair forms though the machines hear each other, clients wait 0.3 to 0.5 s longer. One of 3,000 overloads stalled a client for 2 s, by bug 178, which is about the rate before.

**What went wrong on the way.** A standby that was leaving asked after the joiner, which the primary took for a wish to pair.
A faulty spare that never said hello dialled again at once, so the link was never free: 1 of 3,000 seeds, kept as `never_says_hello`.
A spare that summons now withdraws first, which could overtake its hello, and the primary took that for nonsense: `withdrawal_before_hello`.
After a claim the sick old primary asked for the link at 250 ms, and in a tester's lab once got it while the spare was still starting its guest. It now waits for 400.
The planted bug `window_ends_before_claim` shortened a margin that the overtime now covers, and `overtime_not_awaited` replaces it.

**Tests.** `test_the_primarys_link_is_so_slow_that_the_verdict_comes_late` in [test_pair_rule.py](../../tests/system/test_pair_rule.py), `StandbyBehindACutLink` in [standby_test.cc](../../src/protocol/roles/standby_test.cc), and the planted bugs `overtime_not_awaited` and `joiner_keeps_the_link`.
