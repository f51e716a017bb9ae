# Bug 471: a winner that can't send its image goes alone

Fixed. Found by: one fresh seed with three machines and single faults. [Bug 413](413-a-wrong-verdict-let-a-faulty-winner-go-alone.md) had foreseen it.

**How it showed.** A backup is put out for its slow disk. The next one is sound for 3.5 s, and then only the image's lane of its link is cut. Two backups in a row have now been slow, so the sound primary leaves itself out on trial.
The faulty machine takes over and welcomes the warm spare, but can't send it the image. It goes alone beside two sound machines, against rule 20. If it is then destroyed with its disk, all that it answered alone is lost.

**Cause.** A primary that has left itself out counts as sick. A spare summoned a sick standby only if the winner had never welcomed it.

**Fix.** A welcome lapses once no byte of the image has been delivered for 350 ms in which both machines ran and both copiers were idle: see `JoinWatch`. The last summons of bug 413 then applies.
To summon whenever a join is slow, or by the spare's timer alone, would bring back [bug 417](417-a-crowded-primary-took-the-service-back.md), since a sound winner may be hashing in silence. Neither was built.

| seeds that fail | before | after |
|---|---|---|
| the script, of 400 | 349 | 0 |
| with the default timing, of 100 | 81 | 0 |
| with replicas that are not neighbours, of 100 | 88 | 0 |

**What is left,** by reading. The wrong verdict still decides if the window is under 0.45 s, if the link trickles, or if the winner drops the spare and welcomes it again within 350 ms. No seed has shown those. The fault has not been made in a lab.

**Test.** `AndIfTheWinnerWelcomesTheSpareButCannotSendItsImage` in [scripted_test.cc](../../tests/sim/scripted_test.cc). The planted bug is `welcome_never_lapses`.
