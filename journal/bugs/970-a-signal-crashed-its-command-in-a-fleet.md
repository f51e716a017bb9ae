# Bug 970: `abreast signal` crashed in a fleet

**Found by** outside testing.

**How it showed.** With `[guest]` in the service's file, as the manual has it, the command died of SIGSEGV, and the server got nothing.

**Cause.** The rule of [bug 647](647-a-reload-deafened-nginx.md) took the program's name from the machine's file, which had none. The lab puts one there.

**Fix.** The rule is skipped if no name is known. The rehearsal finds nginx out without one.

**Test.** `test_a_signal_needs_no_program_in_the_machines_file`, in [test_fleet.py](../../tests/system/test_fleet.py).
