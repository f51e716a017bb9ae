# `select` never lowered its timeout

**How it showed.** A server that calls `select` until no time is left waited for ever.

**The cause.** glibc's `select` makes the call `pselect6`, and copies back what the kernel leaves in its timeout. The runtime counted down only in the
older call.

**The fix.** `pselect6` and `ppoll` count down too, as on Linux.

**The cost.** None.

**The test.** `counting_down` in `tests/guest/waiting_checks.cc`, which also runs on bare Linux.

Found by: outside testing.
