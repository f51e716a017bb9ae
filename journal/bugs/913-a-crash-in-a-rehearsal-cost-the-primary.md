# Bug 913: a crash in a rehearsal cost the primary

**Found by** outside testing.

**How it showed.** A handler of SIGHUP aborted, or touched a bad address. The signal was refused, but with a failover, and without a spare the survivor answered alone.

**Cause.** A rollback needs the guest's process. The runtime kept that alive only for an exit, and for a list of signals that had grown once already, with bug 762.

**Fix.** In a rehearsal, whatever signal or fault would end the server only stops its threads.
At first a stack that had overflowed still ended the process, since the fault's frame had no room. A fatal fault's frame now goes on the runtime's own stack, and a fault whose handler would have no stack counts as fatal, as on Linux.
A deploy is as it was: if the old build crashes as it ends, it may have stored half of its state, and a failover is the safer outcome.

**Tests.** `test_one_that_would_crash_the_server_costs_no_failover` and `test_nor_does_one_whose_handler_overflows_its_stack`, in [test_signal.py](../../tests/system/test_signal.py).
