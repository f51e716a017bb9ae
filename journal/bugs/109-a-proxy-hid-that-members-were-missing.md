# Bug 109: a proxy's error, or too few endpoints, hid that members of etcd were missing

Found by: a tester of this round, by reading.

**How it shows.** The fix of [bug 24](24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) counts members, and took each endpoint for one. So a replaced primary could still believe a member that had lost its disk, if:

- a proxy answered 502 for a dead member, since any HTTP error counted as that member being up;
- several endpoints led to the same member;
- there were fewer endpoints than members, such as one load balancer. With two endpoints of three, the death of one also silenced the backup after a long election.

**Fix.** Only an error in etcd's own words counts. Members that recall are counted by their own IDs. And `Etcd` reads the cluster's list of members: if the endpoints don't name them all, recalls go to the addresses that the members advertise. Writes go only to the endpoints.
At first a majority was still reckoned from the endpoints, so with more of those than members, a takeover after a long election never came. It is now reckoned from the list.
And at first any list was believed, so a member that had been started with `--force-new-cluster` was a majority by itself, and made two primaries. A shorter list must now keep most of the last one's members, unless the endpoints have been changed, and are no more than it lists.
Any change of the endpoints also made a replica forget the list for up to 10 s. It now stands until the next one is read. And etcd's words are taken from `message` where there is no `error`, as etcd 3.6 is said to give them; no 3.6 was run.

**If most of those addresses don't work from a replica,** it can't count members. Compare two runs. In the first, the partner dies with the leader, and the member that the replica reaches has no leader for some seconds.
In the second, the replica is cut off with that member, the partner takes over, and a second member joins the first with an empty disk. The replica is told the same in both: the record as it left it, and a new term.
So no rule both takes over in the first and stays silent in the second.

| option | |
|---|---|
| Take over, unless the `/metrics` of the one member show that it has lost a peer meanwhile | The first attempt. It failed where the proxy hid `/metrics`, and in the 5 s that etcd takes to notice a cut. |
| Also open new connections, in the hope that the balancer leads to a member that remembers | The second attempt. A dead member and one that the balancer never chooses look the same. Outside testing, with one HAProxy for each rack, got an old balance from a replaced primary. |
| End `abreast run` on finding such an endpoint | Not built. The members can become hidden while the last replica runs, so the replica needs a safe rule anyway. And a machine that boots during a partition would refuse a sound configuration. |
| **Count a hidden member as a silent one** | Chosen. It is the rule for members that are named, and both attempts were deleted, with about 130 lines. |

A majority is now always reckoned from the cluster's own list. Until that has been read, no number of members is enough, and it is asked for twice a second.
`abreast create` refuses an etcd that hides its members or their list, and a running replica's status has advice.

**Cost.** One request for the list every 10 s from each replica, and one more to each member if the endpoints don't name them.
Behind a balancer that hides the members, a takeover still works if etcd answers within 1.5 s. After that it waits for the members, the partner or an operator. The status still says `protected`, since a takeover would work now.

**Tests.** `RecallsFromMembersThatNoEndpointNames` and the four after it, and those that begin `SaysSoIf`, in [etcd_test.cc](../../src/io/etcd/etcd_test.cc); `OneMemberThatAnswersAtEveryAddressIsNotEnoughAfterAGap` and the next, and `BalancerTest`, in [lost_record_test.cc](../../src/protocol/roles/lost_record_test.cc);
`HiddenMembers` in [test_old_states.py](../../tests/system/test_old_states.py). The simulator has no balancer. To it a hidden member is one that is cut off, which `sim_catches_bare_majority_believed` covers.
