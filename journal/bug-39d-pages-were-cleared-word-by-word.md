# Threads could see memory half cleared, and a touch of unmapped memory doesn't fault

**How it showed.** Both were read in the code, and then shown. On several cores, a thread saw the start of a stretch cleared by another's `MAP_FIXED`,
and its end not yet. A store to what had been unmapped succeeded.

**The cause.** `MAP_FIXED` and `MADV_DONTNEED` clear by ordinary stores, while the other cores ran on. The window is mapped once, and `munmap` changes
only the bookkeeping.

**The fix.** Both calls now stop the other cores first.

The second part is open. Each gap would need a protected range, and a server may have 300,000 gaps where Linux allows the runtime 65,530 ranges. Each
`mmap` and `munmap` would also interrupt every core. What is stored in a gap is cleared before it is mapped again, so only a server that relies on the
fault, or has a bug, is affected.

Protecting up to 4,096 gaps was tried, and the touch then faulted. But each other core lifts a whole changed range and protects it again, which made
`memory_checks` ten times as slow on several cores. That would have to be mended first.

**The cost.** On several cores, `MADV_DONTNEED` interrupts the other threads, as `mprotect` does.

**The test.** `check_clearing_at_one_stroke` in `tests/guest/memory_checks.cc`. For the open part, `InAFolder.ATouchOfWhatWasUnmappedFaults`, which is
expected to fail.

Found by: outside testing.
