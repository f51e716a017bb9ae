# Bug 655: an etcd without logins locked replicas out

**Found by** outside testing.

**How it showed.** After `etcdctl auth disable` no failover worked.

**Cause.** "Authentication is not enabled" passed for a failed login.

**Fix.** The client goes on without a token, and logs in again once etcd asks for one.

**Test.** `test_etcds_authentication_may_be_turned_off_and_on_again`, in [test_upkeep.py](../../tests/system/test_upkeep.py).
