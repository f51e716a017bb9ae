# Bug 824: a restart with a missing program ended the service

**Found by** a tester of the fixes.

**How it showed.** `restart --as-configured` ended a healthy server, and `abreast` then exited.

**Cause.** Nothing looked for the program before the order was given.

**Fix.** The command opens it first. It sees only its own machine's file, and [for any other the old server comes back](911-a-program-that-could-not-load-ended-every-machine.md).

**Test.** `test_as_configured_with_a_missing_program_is_refused_and_harms_nothing`, in [test_restart.py](../../tests/system/test_restart.py).
