# Handlers saw no floating-point registers, and two more slips with the processor

**How it showed.** All were read in the code, and then shown. A signal's handler got zeros for the floating-point registers, and what it stored there
was ignored. A backup that had last run a thread which the primary didn't have crashed when it came to name an unequal file. A library whose routines
the loader chooses for another library was taken to use only the portable features.

**The cause.** The handler's context was never filled from the saved vector state. The work after a cut ran before the restored thread's local storage
was loaded, and libc's `snprintf` reads that. The search for resolvers looked only at a library's own relocations, and not at the symbols that it
offers.

**The fix.** A handler starts with the usual rounding, and gets the x87 and SSE registers, which it may change. The wider halves are still not shown
to it, and its context says so, since it lacks Linux's mark for them. Local storage is loaded straight after a park. Symbols are searched too.

An image has still never gone from Intel to AMD: there was only one machine.

**The cost.** A server with such a library, as `libatomic` is, needs a backup with all of the primary's features, or `hidden_features`.

**The test.** `check_floating_point_in_handlers` in `tests/guest/signal_checks.cc`, `Files.ABackupThatRanAnotherThreadLastCanStillNameAnUnequalCopy`
and `WithPlugins.OneThatChoosesRoutinesForOthersMayUseAnyFeature`.

Found by: outside testing.
