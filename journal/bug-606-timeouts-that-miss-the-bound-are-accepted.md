# Bug 606: timeouts that can't keep the bound are accepted

Found by: outside testing, by reading.

**How it shows.** `timing.peer_timeout_ms = 700` is accepted. A dead primary takes requests with it, so the address must move before the client's repeat at 1.4 s, or the client waits for the next, at 3 s.

**Cause.** `check_timing` adds up the arbiter's, the guest's and the peer's timeouts. It leaves out the 300 or 600 ms for which a backup that doubts itself waits as well.

No fix was tried. The sum should be counted anew once the timeouts themselves have been settled.

**Test.** `APeersTimeoutMustLeaveTimeForSelfDoubt` in [config_test.cc](../src/config/config_test.cc) is expected to fail.
