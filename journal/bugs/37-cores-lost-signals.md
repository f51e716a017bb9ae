# On several cores, signals to the process were lost

**How it showed.** On three cores, 6 to 19% of the signals that a server sent to its own process were never handled.

**The cause.** Such a signal was queued at once for one thread that didn't block it. If that thread was running on another core, it could block the
signal, or end, before it was interrupted.

**The fix.** A queued signal remembers that it was for the process. A thread that blocks it, or ends, [passes it on](../../src/guest/signals/signals.cc),
as in Linux.

**The cost.** None.

**The test.** `check_that_no_signal_ends_with_a_thread` in `tests/guest/signal_checks.cc`, on four cores.

Found by: outside testing.
