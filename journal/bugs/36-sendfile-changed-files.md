# Another thread's `dup2` or `close` changed or cut a call that was under way

**How it showed.** One `sendfile` gave a client the start of one file and the rest of another. A `write` that was waiting ended short when another
thread closed its descriptor.

**The cause.** `sendfile` looked both descriptors up again for each block. A wait kept its file open, but let go of it on waking, and not when the
call was over.

**The fix.** A call [keeps its files until it ends](../../src/guest/files/waiting.h), as on Linux. The thread holds them, and not the stack, since a call
with a bad pointer is abandoned without destructors.

**The cost.** One small allocation for each `sendfile`.

**The test.** `closing_under_a_writer` in `tests/guest/waiting_checks.cc`, which also runs on bare Linux.

Found by: outside testing.
