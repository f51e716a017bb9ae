# A removed file came back at a failover

**How it showed.** The server made a file, removed it, and told its client. After a failover the file was there again, since the backup's disk had a
leftover of that name.

**The cause.** The image remembered a removal only if the primary's disk had the name.

**The fix.** [Every removal is remembered](../src/guest/filesystem/leftovers.h), with its time, and hides what any disk had there before that time. An
entry in the tree for each would have used up `max_file_names`, in a server that makes a file for each job. So after 1,024 removals in a folder they
give way to one list of what the primary's disk has there, and any other file that is older than the list is a leftover.

The first version hid every old file that the list lacked. A tester moved a staged folder into place, and its files were gone. So the forgotten names now go into a
Bloom filter of 2 MiB, only a name that it may have is hidden, and the machine that made the list hides nothing by it, but adds what it finds.

**The cost.** A digest or two for each lookup on the disk, once the server has removed anything, and a listing for every 1,024 removals. It rests on
files' times of change, and so on the machines' clocks being closer than a leftover is old. A folder that the guest's user can't list remembers only
its latest removals.

**The test.** `After/Leftover.DoesNotBringBackARemovedFileButALaterOneShows`, with one removal and with 3,001.

Found by: outside testing.
