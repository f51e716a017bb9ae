# Starting a guest let `abreast` dump core again

**How it showed.** By reading, and with a small program: after its first guest had started, `abreast`'s dumpable flag was `fs.suid_dumpable`, which systemd sets to 2. systemd-coredump ignores the limit on cores, so a crash would have written card data to a disk.

**Cause.** The child of `vfork` changes its user while it still shares the host's memory, and the flag belongs to the memory. The thread that writes logs did put the flag back, but could read it in the middle of that change.

**Fix.** `DumpableGuard` surrounds both changes, one at a time, and puts the flag back. For the moment in between, `abreast` sets its `coredump_filter` to 0, so that a dump would hold no memory, only registers.

**Cost.** None.

**Test.** `Launch.LeavesTheHostsDumpableFlagAsItWas`, and `test_a_crash_leaves_no_core_dump` for the filter.

Found by: outside testing.
