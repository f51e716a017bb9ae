# Bug 1093: an outage of etcd used up a restart's way back

**Found by** outside testing.

**How it showed.** etcd was cut off for 25 s just after `abreast restart` began a server that was going to fail. That server was then saved over the sound state, and crashed at each return. The old memory was lost.

**Cause.** A new server is saved after 20 s even if it doesn't listen, since it may be waiting for its output to leave. Those ran on the real clock, while a guest without a lease gets no batches.

**Fix.** Until anything has been saved or sent to a joiner, the 20 s begin anew at each moment without a lease.
With `when_alone = "pause"` there is no lease to wait for, and [the guest runs without one](975-a-server-that-could-not-serve-alone-never-listened.md).
A tester then showed that a machine which stood still for 23 s used the time up under that setting (bug 1173). So it is now counted by the clock that stops with the process.

**Not chosen.** To give every starting server its timers without a lease. The first batch needs one, so an outage that came before that would still have used the time up.

**Test.** `test_an_outage_of_etcd_does_not_use_up_a_new_servers_time_to_fail` and the next, in [test_restart.py](../../tests/system/test_restart.py).
