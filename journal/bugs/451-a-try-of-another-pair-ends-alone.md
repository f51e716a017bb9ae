# Bug 451: a try of another pair ends alone

Found by: [runs on separate machines](../storage-on-separate-machines.md), twice, with no fault injected. Nothing was lost.

**How it shows.** A host took half of the primary's cores, so the other two machines were tried. The spare's host was crowded too. It gave up its turn after 0.3 s, and stood still for 0.7. The old primary began to rejoin with 0.3 s left, and the new one went alone at the deadline, for 6 s.

**Causes.** The standby rejoined by a whole resync, though it has all that clients were told and its partner's guest has taken no input since.
And since the fix of [bug 417](417-a-crowded-primary-took-the-service-back.md) a primary on trial counted as sick, and so did not rejoin at all.

## What was fixed

**A standby's resync takes in only what has changed.** A backup logs the last count at which its shadow was wholly its primary's. The two agree on the later of their counts, and the standby names the pages that it has changed since. The primary adds its own.
A spare's failed join used to wipe the primary's log, and without storage its tracking too. The log now branches, and a sender hands on the pages that it has not compared.

**A primary on trial rejoins as the backup.** It dials with 0.3 s left. If it has no welcome 0.1 s later it hangs up, since [the last summons](413-a-wrong-verdict-let-a-faulty-winner-go-alone.md) needs its link.

| ruled out on paper | why |
|---|---|
| The winner yields to the standby | That is then as alone, and on the crowded machine: bug 417. |
| The standby says only its version, as a spare does | An old primary's shadow is ahead of its backup's, by what was lost on the link. |
| The lesser of the two shadows' counts | In a resync that never ended the counts agree and the shadows don't. Only a receiver knows. |

**Evidence.** In a lab with a dead spare, on a crowded host, the old primary and the old backup each rejoined before the deadline. No run has compared the old and the new join's times, and none had the main load.
With `verify`, whose proof sends the whole image, one join took 267 ms and one missed its 180 ms. So that variant of the test runs with `pause`.

Only 3 of 1,000 plain seeds reach the new path. With [an aim](../../tests/sim/aims/standby_rejoins.script), 2,000 seeds without storage had 1,355 such joins, and 2,000 with it had 1,368. Every image was right.
The planted bugs are `standbys_changes_ignored` and `standbys_leftovers_ignored`. See also [rejoin_test.cc](../../src/protocol/checkpoint/rejoin_test.cc).

## The rest

Three ways were left, and [the fix of bug 600](600-a-sick-primary-outlasted-its-turn.md) closes them as far as P3 allows.

- A spare whose join stood still held the primary's one link. It now loses that to the standby.
- A standby that learnt late of its eviction dialled too late. The primary now waits while the standby writes the record.
- A standby's slow resync missed the deadline. It now has the overtime too.

A primary still goes alone if no join ends within 1.6 s, which rule 20 allows. A spare whose join moves, however slowly, keeps the link after a claim, since it can't be told from a sound one with a large image.

**Tests.** `AndIfTheSpareCrawlsInItsJoin` in [scripted_test.cc](../../tests/sim/scripted_test.cc). `APrimaryThatLearnsLateOfItsEvictionIsPairedWithAgain` and `APrimaryThatWasOnlyHeldUpIsPairedWithAgainThoughItsResyncIsSlow` in [standby_test.cc](../../src/protocol/roles/standby_test.cc).
