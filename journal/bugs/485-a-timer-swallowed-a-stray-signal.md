# Bug 485: the runtime's own timer swallowed a stray signal

Fixed. Found by: `./run test`, in which one guest logged every stray signal but SIGVTALRM. Only that line of the log was missing.

**Cause.** The timer that watches the guest's memory uses that signal. Linux keeps one of each ordinary signal for a process, so one that came while the timer's was waiting was dropped.

**Fix.** The runtime's timers now signal its thread, which has a queue of its own.

**Test.** `test_also_one_that_comes_while_the_runtimes_own_timer_waits` in [test_stray_signals.py](../../tests/system/test_stray_signals.py).
