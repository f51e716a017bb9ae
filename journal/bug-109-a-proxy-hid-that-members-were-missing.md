# Bug 109: a proxy's error, or too few endpoints, hid that members of etcd were missing

Found by: a tester of this round, by reading.

**How it shows.** The fix of [bug 24](bug-24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) counts members, and took each endpoint for one. So a replaced primary could still believe a member that had lost its disk, if:

- a proxy answered 502 for a dead member, since any HTTP error counted as that member being up;
- several endpoints led to the same member;
- there were fewer endpoints than members, such as one load balancer. With two endpoints of three, the death of one also silenced the backup after a long election.

**Fix.** Only an error in etcd's own words counts. Members that recall are counted by their own IDs. And `Etcd` reads the cluster's list of members: if the endpoints don't name them all, recalls go to the addresses that the members advertise. Writes go only to the endpoints.
At first a majority was still reckoned from the endpoints, so with more of those than members, a takeover after a long election never came. It is now reckoned from the list.
And at first any list was believed, so a member that had been started with `--force-new-cluster` was a majority by itself, and made two primaries. A shorter list must now keep most of the last one's members, unless the endpoints have been changed.

If most of those addresses don't work from a replica, it still counts endpoints. To demand members that it can never reach would stop every takeover that waits a second for an election. It is then as safe as etcd itself: [no member may start from an empty or old disk](../docs/deployment.md#replacing-a-member).

**Cost.** One request for the list every 10 s from each replica, and one more to each member if the endpoints don't name them.

**Tests.** `RecallsFromMembersThatNoEndpointNames` and the two after it in [etcd_test.cc](../src/io/etcd/etcd_test.cc); `OneMemberThatAnswersAtEveryAddressIsNotEnoughAfterAGap` and the next in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc).
