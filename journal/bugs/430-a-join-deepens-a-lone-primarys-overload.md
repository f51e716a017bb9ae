# Bug 430: a join deepens a lone primary's overload

Found by: [runs on separate machines](../storage-on-separate-machines.md).

**How it shows.** A takeover left a lone primary, with storage, on a machine whose host took 4 to 5 of its 8 cores. Of 40,000 requests a second it served 29,000 at first, and 1,000 in the end.
The cold spare's resync took 172 s, and 4.6 million requests waited for over 120 s. No answer was wrong.

**Cause.** Only partly known, since that run recorded nothing of the controller. Its log says that the guest outran the joiner, and from then on [the brake](../load-never-costs-a-copy.md#slowing-the-server) may hold the guest for 600 ms in every 760.
That is meant to cost clients one hold. But if a turn can't take all that has waited, the backlog grows with each. And at that commit [a turn took ever fewer packets](../a-turn-answers-all-that-waited.md) on a slow machine, which has since been mended.

The lab did not show the collapse, with that mended. These are single runs, on a crowded host: 2 million cards, 10,000 connections, the primary under `crowd`, and a backup that restarts under load.

| requests/s | link, Mbit/s | the most that the guest was held, over 2 s | p50; p99, s | unanswered after 15 s |
|---|---|---|---|---|
| 40,000 | 1,000 | 0 | 0.04; 0.10 | 0 |
| 40,000 | 100 | 62% | 0.24; 1.1 | 0 |
| 90,000 | 200 | 67%, behind a backlog of 5 s | 8.2; 14.8 | 727,000 of 2 million |
| the same, with no hold while input has waited for over 760 ms | | 20% | 4.8; 14.0 | 112,000 |

Only the first join ended within its run. In the last two the guest was busy for about half of the time even while it was not held. It probably stood still for its saves.

The last row's rule was not taken. A service that stays overloaded might then never get its second copy.

**Fix, for a backlog that can drain.** A guest that works off a takeover's backlog writes as fast as it can. That alone may outrun the joiner, and the brake then left it a fifth of its time, so the backlog grew at any load over a fifth.
Now input that has waited for over 600 ms before the first hold gets up to 10 s to drain. A backlog that the holds themselves make doesn't end them: the guest would write again what the joiner had gained, and the join might never end.

**Cost.** Such a primary may be alone for 10 s longer.

**Open: an overload that lasts.** After those 10 s the guest is slowed as before. While a guest changes its memory faster than the joiner takes it, no schedule gives both all the answers and a second copy, and the copy comes first.
The run on separate machines has not been repeated, so it is not known how much of its collapse is left.

**Test.** `ButAJoinerLeavesAGuestWithALongBacklogMostOfItsTime` and the two of `JoinerIsOutrun` in [controller_test.cc](../../src/protocol/flow/controller_test.cc). They hold only the brake's part.
