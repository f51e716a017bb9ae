# Bug 72: with a distant etcd, no switchover ever began

Found by: outside testing.

**How it showed.** Once a write to etcd took longer than `peer_timeout_ms`, every switchover was refused, and SIGTERM never ended the primary. With the fast profile that is 18 ms.

**Cause.** A backup is ready for a switchover only while etcd is answering. It counted etcd's silence from when the last answered write had been *sent*, so the answer was too old when it came.

**Fix.** It counts from when the answer came, and allows `peer_timeout_ms` or one more round trip, whichever is longer.

**Cost.** The window in which a failure of all of etcd can catch a switchover in its pause is longer by one or two round trips to etcd.

**Test.** `SlowEtcd.test_a_primary_hands_over_though_etcd_takes_longer_than_the_peers_timeout` in [test_arbiter.py](../../tests/system/test_arbiter.py).
