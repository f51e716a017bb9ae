# Bug 832: a client is left waiting after a run of crashes

Found by: one of the gate's seeds with crashing requests. One of 800 fresh ones had the same complaint.

**How it shows.** Several requests crash the server in turn, through 17 epochs. One client's last request then dies with a primary, and the client has not repeated it when the run's patience ends, a second later. No answer was wrong, and the pair was protected.

**Cause.** By the trace, it waits for its own timer, as in [bug 84](bug-84-a-lost-request-waits-for-its-clients-timer.md). The run ends there, so it doesn't show that the client would have finished.
In a lab, a tester saw bystanders wait for up to 47 s after crashes in a row, and took no capture. No fix was tried.

**Test.** `ClientsFinishSoonAfterARunOfCrashes` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
