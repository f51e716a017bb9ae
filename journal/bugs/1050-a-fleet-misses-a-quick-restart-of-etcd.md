# Bug 1050: a fleet's pair missed a quick restart of etcd, and then could not lose a replica

Found by: `test_random_faults_in_a_fleet`, whose schedule drew the two faults in a row.

**How it showed.** All members of etcd lose power, and are back in about a second. The pair said `protected` throughout. Its backup then stood still, and the primary waited: "This replica was out of touch". It did so in 4 of 4 tries. Nothing was wrong or lost.

**Cause.** A fleet's replicas write to etcd every 2 s, so neither had noticed the restart. The survivor first saw it when its partner was already silent. It can't tell that from an etcd that was put back after its partner had taken over, and so it waits, by the rule of [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md).

| option | verdict |
|---|---|
| Go by a member's start time | It needs that member's clock, and `/metrics` rounds the boot time down to a second, which errs on the unsafe side. Not built. |
| Believe a restarted etcd after a very short gap | It would rest safety on how fast etcd can start. In the lab that is 0.3 s. Not built. |
| Write more often | It only narrows the window, at eight times the writes. Not built. |
| **Ping the members, and say what is true** | Chosen. The rule of bug 83 is unchanged. |

**Fix.** `MemberWatch` asks each member for `/version` twice a second, which takes no login, disk or leader. Once most have failed, the pair is not `protected`. When they are back the replica writes at once, which shows the new term and brings the inspections forward. It is `protected` again when those are done and the partner has spoken since.
A member whose ping has never worked doesn't count, since a proxy need not have passed that path on.

An inspection is also sent again now if its kept-alive connection was dead, as each is after a silent restart. By reading, that failure had put the next try off for a second, or had let a member pass for one that hides its `/metrics`.

**Result.** The replica was paused as soon as etcd was healthy and the pair said `protected`. The other served in 8 of 8 tries. etcd was healthy 0.5 to 0.8 s after the kill, and the pair protected 0.07 to 0.45 s later.

**Cost.** Six small requests a second from each replica of a fleet. Their load on etcd was not measured. A fleet says sooner that etcd is away: after about 0.5 s, and not 3.

**Tests.** `SeldomWritersTest` in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc), and `test_a_pair_that_says_protected_just_after_a_restart_of_etcd_outlives_its_backup` in [test_fleet.py](../../tests/system/test_fleet.py). The fleet's random faults had been made to wait this moment out, and no longer do.
The simulator's replicas write every 250 ms, so it doesn't run the pings. A pair outside a fleet has a shorter window of the same kind: [bug 1140](1140-a-pair-misses-a-restart-of-etcd-for-a-moment.md).
