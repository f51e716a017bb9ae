# Bug 604: the main load has no slack for a crowded host

Found by: outside testing, at `94e9f9b8`, with default settings and a warm spare.

**How it shows.** Where the host stole 1 to 16% of the processor, a kill of the primary stalled clients for 1.6 s, and one of the backup for 3.0.
Where it stole up to 33%, a pause and a cut of the primary stalled them for 42 and 22 s, and the survivor answered alone for 7 to 9 s. Those are single runs, with no control. On a calm host a pause cost 0.65 to 0.83 s.

**Cause.** Those runs kept no trace, so this is from the code. [The fixes of bugs 168 and 670](../what-the-fixes-cost.md#the-fixes-of-bugs-600-to-683) have since taken more of the slack.

| step | what the code did | now |
|---|---|---|
| The crowded pair falls behind. | That stopped the spare's feed for as long as the backlog stood. A spare that has been warm still counts, but it lacked every page that had changed since. | [The feed goes on](890-a-standing-backlog-kept-the-spare-cold.md). |
| A machine fails. | The survivor has at most 1.6 s to pair, and a join sends all those pages whole. If that takes longer, it answers alone. | The spare trails by a round of its feed. |
| The survivor works off the backlog. | It writes as fast as it can. If that outran the joiner, the guest was held for four fifths of the time, and the backlog grew. | [The backlog gets 10 s to drain](430-a-join-deepens-a-lone-primarys-overload.md). |
| Its store compacts. | A commit first pays what is owed to the base, in proportion to the changes. A disk that is far behind is excused half an image of that. | Unchanged: [bug 319](319-a-crowded-disk-misses-the-promised-times.md). |

A disk that is catching up does not count yet, so no answer waits for it. But a lab's disks all share one of the host's, so there its first image slows the syncs of the disk that does count.

**Open.** Since these fixes, [24 faults at the main load](../what-the-fixes-cost.md#failovers-at-the-main-load-from-af10064e-to-52302525) have kept the bound. The worst took 1.84 s, in a run from which the host stole 141 s. A host that takes a third of the processor has not been tried again.

**Test.** [test_crowded_hosts.py](../../tests/system/test_crowded_hosts.py) has three crowded machines with storage, and more load than they carry. Its image is small, so it shows the spare that goes cold, and not the long join that follows.
