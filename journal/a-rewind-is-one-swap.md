# A rewind is one swap

[A later entry](an-ended-history-stays-in-the-store.md) replaces the exemption of an ended history's point.

## The problem

[A restore point](a-restore-point-is-a-second-name.md) is an older state than clients know, so it comes back [as an archive does](an-archive-is-restored-as-a-new-history.md): as a new lineage, by one swap of the record.
But `restore` demands that no replica lives. That takes `abreast stop`, and then a start on each machine, which is three logins in the middle of an incident.

## Ending the replicas

| option | |
|---|---|
| Swap the record under the living pair, which then finds its history ended | A pair serves without etcd, so one that is cut off from it would answer beside the new history. |
| Stop, with an exit status that systemd restarts | The new processes would race the command to bring the old state back, and nothing else restarts them where there is no systemd. |
| **The order that `abreast restart` uses** | Chosen. It ends both guests with no failover, and leaves the processes as spares. They only have to keep their claims back until the command is done. |

The protocol is unchanged. To it the order is a crash of both guests and a slow etcd, and then a record that `restore` might have written.
Holding back is only for convenience, and lasts 20 s. Safety rests on the swap: the command reads the record, then hears that no replica lives, and swaps against what it read. A machine that has claimed the service in between makes the swap fail.
One that has won just before, and doesn't know yet, calls itself a spare. So the command also looks for the record's incarnations among the spares.

## The copy

A segment's header has its lineage, under the MAC, so the point's files can't be linked into the new history. They are sealed anew, before the replicas are ended. So the copy adds to the command's time, and not to the outage.

## A disk that is behind

The first version took this machine's disk for the service's present. A test on a spare that had been a replica showed the cost: it chose a state 9 s before the time that was asked for, said that 0.0 s were given up, and offered that same stale state as the way to undo it.
Now the span is by the clock, a time must be met within 3 s, and the undoing point is named only if it has the last commit that was cleared.

## Two losses that a reading found

**The other replica gave up its copy at the swap.** Its store removes an ended lineage at once, and the point that takes its place was subject to the budget. On a small disk the rewinding machine then had the only state until a second had joined. `restore` removes as early, but there the archive is a second copy.
The store itself could wait for the next lineage's first commit, but on a disk with room for only one that would never come. So the point is exempt until then, from all but the room for that commit.

**A power cut could take that point.** The store waited for its links, but not for its label, and a folder without a label is removed. For an ended lineage it now waits for both. No answer is waiting then.

## What is left

- The command says how many seconds are given up, but not how many bytes. No commit counts the bytes that were released, and no replica's own count outlasts a failover.
- A kill between moving the copy into the store and the swap leaves those files there, unused, as with `restore`.
