# Bug 95: a replica without a lease still sends ARP probes

Found by: a tester of this round, who checked the list of promises.

**How it shows.** With `when_arbiter_lost = "pause"` and etcd down, nobody has a lease. Yet the clients' network gets about 50 ARP requests a second, from 0.0.0.0 for the gateway.
Rule 10 says that such a replica sends nothing, not even ARP. None of these names the service's address, so none can draw a client, and no answer was wrong.

**Cause.** Probes of the gateway pass the fence on purpose. They are how a replica learns whether it could serve.

**Open. No fix was tried.** Since [bug 1](README.md) was fixed, a replica needs such a probe answered just when it has no lease, before it may put the other out. Fencing them would bring that loss of data back.

**Test.** `test_without_a_lease_not_even_a_probe_leaves` in [test_faults_silence.py](../../tests/system/test_faults_silence.py), which is expected to fail.
