# Bug 832: a client is left waiting after a run of crashes

Found by: one of the gate's seeds with crashing requests. One of 800 fresh ones had the same complaint.

**How it shows.** Several requests crash the server in turn, through 17 epochs. One client's last request then dies with a primary, and the client has not repeated it when the run's patience ends, a second later. No answer was wrong, and the pair was protected.

In a lab, a tester saw bystanders wait for up to 47 s after crashes in a row.

**Causes.** The run of crashes was longer than it had to be, by [bug 940](940-a-crash-went-round-the-machines.md). And at each crash the machine became a spare, which drops all that it hears, with all that had queued during the trial. Each repeat that is lost doubles a client's timer.

**Fix.** After a crash a spare keeps that input in its queue, for TCP's two minutes at most. A full queue drops its oldest.

**What is left** is [bug 84](84-a-lost-request-waits-for-its-clients-timer.md): if another machine brings the service back, it lacks those packets. A joiner could relay them, but a relayed packet doesn't say how long it has waited, and its timestamp would [lengthen its client's timer](../a-timer-that-remembers.md). The design, which is untried: `Relay` gets the time that its packet has waited, and a backup relays whatever came before it joined, if it had been expecting the service's return.

**Tests.** `test_a_request_that_comes_while_the_server_is_down_need_not_be_repeated` in [test_crashes.py](../../tests/system/test_crashes.py), and `ClientsFinishSoonAfterARunOfCrashes` in [scripted_test.cc](../../tests/sim/scripted_test.cc).

The test of what is still open is in [tests/system/test_backoff.py](../../tests/system/test_backoff.py).
