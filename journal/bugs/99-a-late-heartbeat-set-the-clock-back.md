# Bug 99: a late heartbeat after a long silence cost the server's clock time

Found by: the simulator, once its arbiter could be down for seconds.

**How it showed.** Both replicas were held up for seconds. The primary sent one more heartbeat and died, and the backup read that 1.5 s late. After the takeover the guest's monotonic clock had lost 151 ms. It never went back.

**Cause.** The backup lets its estimate fall by a sixteenth of the time between two stamps, for drift, and counts on the next fresh stamp to raise it again.

**Fix.** One stamp accounts for at most 250 ms of drift.

**Cost.** None.

**Test.** [service_clock_test.cc](../../src/protocol/datapath/service_clock_test.cc).
