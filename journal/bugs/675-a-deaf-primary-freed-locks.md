# Bug 675: a deaf primary freed a sound machine's locks

Found by: outside testing.

**How it showed.** The primary stopped hearing the other machines. After the failover, a second program got a lock that one on the healthy spare still held.

**Cause.** A mount's signs of life go to the primary. A deaf one goes on giving both guests the time, so both file servers took the mount for lost if the takeover came over 0.5 s later.

**Fix.** A primary that has not heard its backup for 100 ms may be the one at fault. So [`MountGateway`](../../src/io/mount/mount_gateway.cc) then repeats each mount's last sign of life, until the backup is heard or the record changes.
To send signs to the backup as well would not do, since all input is numbered by the primary. A longer timeout would only move the race.

**Cost.** A dead backup's own locks go about 0.6 s after it has been put out, and not after its death.

**Tests.** [mount_gateway_test.cc](../../src/io/mount/mount_gateway_test.cc) holds the primary deaf for a second.
`test_a_primary_that_has_gone_deaf_frees_no_other_machines_lock` in [test_mount.py](../../tests/system/test_mount.py) was meant to force the race with a long `peer_timeout_ms`, but passes without the fix too.
A thread in the server showed why: the guests' time stopped within 0.2 s of the cut. The primary's TCP gets no ACKs, and it pushes input back once its backup lags by twice `lag_limit_ms`.
So the next test there lets bare ACKs through, and raises that limit. Without the fix it failed in 6 runs of 6, and with it passed in 5 of 5.
