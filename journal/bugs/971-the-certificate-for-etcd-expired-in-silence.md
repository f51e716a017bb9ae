# Bug 971: the certificate for etcd expired in silence

**Found by** outside testing.

**How it showed.** All machines went on saying `protected`, and `abreast check` passed. When etcd's leader and the primary were then killed, the backup could not connect to another member, and never took over.

**Cause.** That of [bug 781](781-certificates-expire-in-silence.md), whose fix looked only at the link's files. The lab uses one certificate for both.

**Fix.** The same advice, obstacle and check now go by `arbiter.certificate` and `arbiter.authority` too. Only their dates are read, since etcd may trust another authority than the one that it shows.
The members' own certificates are etcd's to watch.

**Test.** `test_and_of_a_certificate_that_is_only_for_etcd`, in [test_upkeep.py](../../tests/system/test_upkeep.py).
