# Bug 44: routine upkeep of etcd locked the pair out of it for good

Found by: outside testing.

**How it showed.** After a new password, a new authority, or a restore of etcd from a snapshot, both replicas lost the arbiter until they were restarted, and an orderly restart needs the arbiter.
A member that was added to `arbiter.endpoints` was never used.

**Causes.** The endpoints and credentials were read once. And a token names a place in etcd's log: a restored etcd waits for that place where it should refuse the token,
and only a refusal led to a new login.

**Fix.** [`Upkeep`](../../src/daemon/loop/upkeep.h), as in [bug 43](43-renewed-certificates-were-never-read.md), rereads them, for a replica and for a fleet's agent.
It tries new ones by reading the record, and hands them over only once that works. So a password may be written before etcd knows it, and a wrong file changes nothing.
A token is given up once no member has answered for 1.5 s.

**The first fix made two primaries,** which a tester found. It took any etcd that had this pair's record, and a copy made from a snapshot has. With only one machine's file changed, each replica had an arbiter of its own.
Now another cluster, or one with an older version of the record, is not taken while the old one answers. And a replica of a pair that finds its arbiter's ID changed treats that as a rollback, whose repair needs both replicas to see the same etcd.
The same tester showed that a wrong file, naming an empty etcd, was taken during a brief outage of the right one. An etcd without the record is now taken only after a minute's silence, and can always be left again.

**Cost.** After an outage of etcd of over 1.5 s, a pair that uses a password logs in again, which takes etcd about 0.1 s.
Between a change of the password in etcd and the next look at the file, up to 0.5 s, the pair has no arbiter.

**Tests.** `Etcd` in [test_upkeep.py](../../tests/system/test_upkeep.py).
