# Bug 413: a wrong verdict of sickness let a faulty winner go alone

Fixed. One of 60,000 fresh seeds with three machines and single faults broke rule 20.

**How it showed.** One lane of the backup's link was cut in a switchover. The sound primary took the blame, and said that its network was losing frames. The backup took over, and the record called the standby sick.
The spare dialled the winner four times and was never welcomed. But it doesn't summon a sick standby within the window, so the faulty machine went alone beside two sound ones.

That rule came from [a crowded primary that claimed the service back](../a-pair-outranks-a-lone-replica.md#what-went-wrong) from a sound successor, which was only slow to finish its resync. It let a diagnosis decide where the state would be, which the design was meant to end.

**Fix.** A spare that has never been welcomed summons even a sick standby, 150 ms before the window ends, if it has tried for 400 ms. With only one faulty machine, that machine is then the winner. A winner that has welcomed the spare keeps all of the window, as before.
The script failed with 78 of 200 seeds, and now with none of 400. The planted bug is `sick_standby_never_summoned`.

**What is left.** The same wrong verdict still decides if the winner welcomes the spare and then can't send its image, or if the window is under 0.45 s. With the image's lane cut, that script passes with 150 seeds. A later seed did show the first: [bug 471](471-a-winner-that-cannot-send-its-image-goes-alone.md).
