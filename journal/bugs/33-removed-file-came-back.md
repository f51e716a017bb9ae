# A removed file came back at a failover

> Replaced by [one owner for each path](../one-owner-for-each-path.md), which closed this bug.

**How it showed.** The server made a file, removed it, and told its client. After a failover the file was there again, since the backup's disk had a
leftover of that name.

**The cause.** The image remembered a removal only if the primary's disk had the name.

**The fix.** Every removal is remembered, with its time, and hides what any disk had there before that time. An
entry in the tree for each would have used up `max_file_names`, in a server that makes a file for each job. So after 1,024 removals in a folder they
give way to one list of what the primary's disk has there, and any other file that is older than the list is a leftover.

The first version hid every old file that the list lacked. A tester moved a staged folder into place, and its files were gone. So the forgotten names now go into a
Bloom filter of 2 MiB, only a name that it may have is hidden, and the machine that made the list hides nothing by it, but adds what it finds.

A tester found two ways in which a later file stayed hidden. The removal of a file that the disk had was obeyed for good, so a flag file worked only once. The
entry now knows which file it hides: on the same machine by its number, size and time, and on another by its time of change and its contents, since a copy may
arrive there late. A first version allowed 2 s for that, and a deployment of the same release brought the file back; now an equal file shows only if it was
written since the takeover, or if the primary had found one on its own disk. One that is only touched or added to stays hidden, and is named, since its old bytes would come back. And files' times lag by a tick, so one that was made just after a removal seemed older. The machine that saw a name free now hides nothing
there, and once it has seen the new file, nor do the others. To allow 20 ms on every machine was tried, and brought back a leftover that was as young.

A folder that the server had removed from the disk stayed hidden for good, since all that was in it would have come back. The removals inside it are now kept, and
whatever else another disk had there by then is a leftover. So it shows again when it is made anew, or when a lookup finds something new in it.

The filter filled in time: see [bug 116](116-the-filter-of-removed-names-filled.md).

An equal file that was put back on both disks stayed hidden if a takeover came before the server had asked for it, since the new primary can't tell that it
came to the old one's disk too. So the primary looks at 64 removed names each second, and asks for a checkpoint when it finds one. A lockstep backup looks too, since
it runs the same code, but its finding waits for a cut, where it is overwritten. And no guest knew of a switchover, so after one such a file never showed, or a late copy did.
The new primary's first batch now says so, which took a new version of the link. A tester also found that a copy which kept its original's time of writing seemed to have come before
the takeover, so its time of birth counts too. And a file that was put back within a tick of its removal, and that only the primary's look had found, stayed hidden after a failover, in 22 runs of 60.
That look now allows for coarse times as a lookup does, and it failed in none of 100.

A lookup searched only 4,096 names of a removed folder. A new name changes its folder's time, so folders that have changed are now searched whole, and the primary's look in the background finds those beyond the first 4,096.
And it searched none once the server had made and removed a folder of its own there. Removals in such a folder are now remembered wherever the disk beneath has the name.

A tester rebuilt a machine from its partner's disk. Its lockstep twin took the copy of a consumed job for a new one, since that had come after the last takeover, and was later promoted with the job done twice.
A guest now knows when it is the backup's, and then takes no equal file for a new one. The primary asks for a checkpoint when it does.

**Open, and no fix is possible.** A removed file that was not empty, and is only touched or added to, stays hidden. Say that the server has removed `f`, which held `old`,
and the disk's `f` now holds `oldnew`. Three things leave just that, with the same number and time of birth, and Linux has another answer for each:

| another program has | on Linux `f` |
|---|---|
| run `echo new >>f` | holds `new` |
| written `new` to a descriptor that it had before the removal, as a logger does | doesn't exist |
| copied `oldnew` over it with `cp` | holds `oldnew` |

To tell them apart the removal would have to reach the disk, and a guest never changes that. Any guess gives the server bytes that it shouldn't have in one of
the cases, so the runtime gives none, and names the refusal. `Spool.AppendingToTheNameOfARemovedFileMakesANewOne` is expected to fail.

A file that is linked there again looks just like one that was touched, and stays hidden too.

**The cost.** Removing a disk's file digests up to 1 MiB of it, and the guest then looks at its disk once a second. Looking up a removed folder looks at up to 4,096 of its names and as many of its folders, and those stay counted in `file_names`. A digest or two for each lookup on the disk, once the server has removed anything, and a listing for every 1,024 removals. It rests on
files' times of change, and so on the machines' clocks being closer than a leftover is old. A folder that the guest's user can't list remembers only
its latest removals.

**The test.** `After/Leftover.DoesNotBringBackARemovedFileButALaterOneShows`, with one removal and with 3,001, and the tests of `Spool`, `RemovedFolder` and `LargeRemovedFolder`. The simulator's `switchover_is_not_told`.

Found by: outside testing.
