# Threads could see memory half cleared, and a touch of unmapped memory didn't fault

**How it showed.** Both were read in the code, and then shown. On several cores, a thread saw the start of a stretch cleared by another's `MAP_FIXED`,
and its end not yet. A store to what had been unmapped succeeded.

**The cause.** `MAP_FIXED` and `MADV_DONTNEED` clear by ordinary stores, while the other cores ran on. The window is mapped once, and `munmap` changes
only the bookkeeping.

**The fix.** Both calls now stop the other cores first.

What the server unmaps is now protected until it is used again. A server may have 300,000 gaps where Linux allows the runtime 65,530 ranges, so up to
4,096 gaps are protected at a time, apart from the server's own limit on protected ranges. A touch in a further one still goes unnoticed, and what it
stores is cleared before that is mapped again.

**Open,** for the further gaps.

| option | |
|---|---|
| Give the gaps all the room that the server's ranges leave, 28,672 in all | Built, and [taken back](950-many-gaps-stalled-clients.md). Each gap splits the window's mapping twice, so even that falls short of the 65,000 that a bare server may have. |
| Fail the `munmap`, as Linux does at its limit | Not built. `free` ignores that, so a sound server would leak, for the sake of one that touches what it has freed. |
| Guard markers in the page tables (`MADV_GUARD_INSTALL`) | Not built. They have no limit, but shared memory takes them only from Linux 6.15. The image would also need a list of them without a bound. |

At first each other core lifted the whole of a changed range and protected it again, which made `memory_checks` ten times as slow on several cores. Each now
changes only what differs.

**The cost.** One `mprotect` for each `munmap`, and one for each `mmap` that uses a gap. On several cores those and `MADV_DONTNEED` interrupt the other
threads, as `mprotect` does.

**The test.** `check_clearing_at_one_stroke` in `tests/guest/memory_checks.cc`, and `InAFolder.ATouchOfWhatWasUnmappedFaults`, on one core, on three, and
on bare Linux. The further gaps are **open**, and `SoDoesOneInTheLastOfThousandsOfGaps` is expected to fail.

Found by: outside testing.

The test of what is still open is in [tests/guest/files_test.cc](../../tests/guest/files_test.cc).
