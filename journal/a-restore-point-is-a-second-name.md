# A restore point is a second name

## The problem

Outside testing asked for "back to ten minutes ago", and found only archives that somebody had thought to take. A deploy, a signal or a restart also replaced the only stored state with whatever it led to.
The store's log has every state since its last base. But a compaction removes that, and [its files are then overwritten](a-store-overwrites-its-files.md).

## Keeping a state

| option | |
|---|---|
| An archive on a timer | It reads and seals up to three images each time, on the disk that answers wait for. |
| The writer keeps the segments, as it does for the way back | Its rule of what may be removed guards every answer, and would gain a budget, an age and ended lineages. |
| **Hard links, in a folder for each point** | Chosen. `Blanks` already leaves alone a file that has a second name. The writer knows nothing of points, and a point is removed like any folder. |

A point names its commit by its mark, and links all segments of the lineage. So it depends on nothing but the survey, however bases come to be laid out.

## When

A hook for each occasion would have been seven hooks, in the protocol. But a crash, a restart, a revival and a rewind all make the replica a spare, and a spare opens its store. So **whatever a store is opened on becomes a point,** and so does a lineage that is about to be removed.
That covers a machine which was off meanwhile too. Only a deploy and a signal, which go on in the same log, ask for one. A backup isn't told of a signal, which is only input to it, so that point is the primary's alone.

The store's thread names the commit, between two of its steps, so the point can't have anything that followed the asking. Another thread links and syncs.
The store waits for that thread only if it wants to remove a file while the links are being made, and never for a sync. Without that wait a restart of a small server could have outrun its own point.

## Room

A point costs nothing when it is taken, and a whole store after the next compaction. To measure what it costs now would be to race the store for the disk's last blocks. So its files count in full from the start.
The newest points are chosen first, and one that is too large by itself doesn't push the older ones out.

## What has been measured

`./run bench stages --fill --cards 4194304 --seconds 30 --disk plain` at `42f4e279`, alternately, with under 0.2 s stolen in a run:

| | p99 of three runs, ms | p99.9 |
|---|---|---|
| `storage.points_hours=0` | 3.00, 2.64, 2.57 | 7.0, 6.0, 5.8 |
| `storage.point_every_s=4` | 3.11, 2.65, 2.80 | 8.0, 6.3, 5.7 |

The medians are 6% apart, which is less than the runs are. So taking points meets its target of a tenth, and nothing was changed: the store's thread only queues a name, and another links, syncs and unlinks.
**Two costs are not in those runs.** No point was dropped. And both stores were still growing, so both wrote zeros for blanks. A store that has its full size reuses its files, but not those of a point, and to write zeros instead [has cost 0.7 ms](a-store-overwrites-its-files.md). That would show for one compaction in each five minutes. An expired point's files could go back to the store as blanks.

`./run bench rewind --seconds 3 --disk plain` ran once at that commit, with 1 GiB and 0.75 s stolen. Each of three rewinds served exactly its cards. The commands took 9.1, 10.9 and 13.2 s, and the return from a power cut 6.5, so the worst is 2.03 times that, and just misses the target of twice.
The command's first part is the copy, in which one thread reads, opens, seals and writes in turn while the service still answers. Reading beside writing was not tried.

Earlier runs:

One try at the cost of points, with `--cards 1048576 --seconds 20 --disk plain`, told nothing, since the host stole 62 to 114 s in each run. Without points p99 was 144 and 58 ms, and a third run timed out. With them it was 139, 74 and 1,703, and that last run stalled for 3 s. `./run bench rewind` at its full 1 GiB did not end within 160 s on that host.

`./run bench rewind --cards 1048576 --connections 2000 --rate 20000 --seconds 4 --disk plain` ran once, on ten cores of a crowded machine, with no time stolen. After each of three rewinds about 34,000 cards were as the load's ledger had them.
The commands took 6.1 to 7.8 s, and the return from a power cut 3.0, so the target of twice that is missed. The copy is made by one thread, before the outage. From the replicas' end until the new epoch took 1.8 and 2.0 s in the two that were looked at.
