# Unmapping addresses that were unmapped already wiped a file

**How it showed.** A server unmapped half of an arena, wrote and synced a file, and then unmapped the whole arena. The file turned into zeros, in both
replicas. `madvise` and `MAP_FIXED` did the same, and could take a thread's call stack too.

**The cause.** Files' contents, call stacks and the break were taken from the lowest gap among the server's mappings, and nothing marked them as
another's.

**The fix.** The runtime [borrows from the far end of the window](../../src/guest/core/window.h), and the server's part ends where that begins. Every
call on addresses already asked whether they lie in the server's part. The break is reserved before the server maps anything. Only marking the
runtime's stretches would not have done, since Linux grants `MAP_FIXED` in a gap. `madvise` now gives `ENOMEM` for a gap, as Linux does.

**The cost.** A server that keeps a mapping at the very top of its 15 TiB leaves 256 GiB of addresses for files and call stacks.

**The test.** `check_calls_on_gaps` and `check_addresses_shared_with_files` in `tests/guest/memory_checks.cc`, which also runs on bare Linux.

Found by: outside testing.
