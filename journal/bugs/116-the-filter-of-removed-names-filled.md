# The filter of removed names filled, and then hid deployed files

> Replaced by [one owner for each path](../one-owner-for-each-path.md), which closed this bug.

**How it showed.** It was read in the code, and then shown on the filter alone: after ten million removals it took most other names for removed ones. That
is three hours at a thousand a second. After a failover, a file then gave `ENOENT` if it was in a folder where the server makes and removes files, and
was older than the primary's last listing, but had not been on the primary's disk. A deployment that reaches the backup first does that.

**The cause.** [Bug 33's](33-removed-file-came-back.md) one Bloom filter is never emptied. To empty it would bring leftovers back.

**The fix.** No fixed size can tell an endless list of names from all others, and a growing one would end the server. So
the filter now errs only where it does least harm. Names are kept in three generations. Only the oldest
fills, and it hides no file that is newer than itself, so a file that came during the last 262,144 removals is hidden by a chance of 1 in 10,000. And a
name is hidden only if one of its shape was removed in its folder: `job1234567.tmp` hides no `index.html`, however old.

**Open, and no fix is possible.** What is left is an old file, named like the server's own, in the server's folder, that only the backup's disk has. That is what a leftover
looks like. It must be hidden if the server ever removed that name, and shown if not, and the disk may be that of a machine which joins only later. So the image would have
to answer that for every name. Two different sets of removed names would then need two different images, and n random names take at least n times their length. An
image of any limited size must therefore err, by hiding such a file or by bringing a removed one back, or else end the server.

**The cost.** Up to 8 MiB of the image, and not 2. A few more digests for each removal.

**The test.** `ManyRemovals.AreAllKnownAndHideNoFileThatIsRecentOrNamedOtherwise`. For the open part, `HideNoOldFileThatIsNamedLikeThem`, which is expected to fail.

Found by: a tester of this round.
