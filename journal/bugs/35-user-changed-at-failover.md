# After a failover the server no longer owned its files

**How it showed.** The package gives the guest's user any free number, so two machines often differ. After a failover a server that checks who owns
its key or its data refused them.

**The cause.** `getuid` and its kin were passed to the real kernel, while files in the image kept the number that they were made with.

**The fix.** [The numbers are in the image](../../src/guest/core/identity.h). In what `stat` says of a disk's file, the machine's number and the image's
are swapped, so a file that each machine gave to its own guest's user stays the server's.

**The cost.** None. `/etc/passwd` and `/proc/self/status` still show each machine's own numbers.

**The test.** `Files.StayTheServersOwnWhereItsUserHasAnotherNumber`.

Found by: outside testing.
