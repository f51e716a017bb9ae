# Bug 109: a proxy's error, or too few endpoints, hid that members of etcd were missing

Found by: a tester of this round, by reading.

**How it shows.** The fix of [bug 24](bug-24-a-member-that-had-lost-its-disk-brought-back-an-old-state.md) counts members, and took each endpoint for one. So a replaced primary could still believe a member that had lost its disk, if:

- a proxy answered 502 for a dead member, since any HTTP error counted as that member being up;
- several endpoints led to the same member;
- there were fewer endpoints than members, such as one load balancer. With two endpoints of three, the death of one also silenced the backup after a long election.

**Fix.** Only an error in etcd's own words counts. Members that recall are counted by their own IDs. And `Etcd` reads the cluster's list of members: if the endpoints don't name them all, recalls go to the addresses that the members advertise. Writes go only to the endpoints.
At first a majority was still reckoned from the endpoints, so with more of those than members, a takeover after a long election never came. It is now reckoned from the list.
And at first any list was believed, so a member that had been started with `--force-new-cluster` was a majority by itself, and made two primaries. A shorter list must now keep most of the last one's members, unless the endpoints have been changed, and are no more than it lists.
Any change of the endpoints also made a replica forget the list for up to 10 s. It now stands until the next one is read. And etcd's words are taken from `message` where there is no `error`, as etcd 3.6 is said to give them; no 3.6 was run.

If most of those addresses don't work from a replica, it can't count members. To demand members that it can never reach would stop every takeover that waits a second for an election, or for the balancer to give up a dead member.
So after a gap it reads the `/metrics` of whichever member it does reach: see [`MemberLinks`](../src/protocol/membership/member_links.h). If that is one of a bare majority, and was restarted in the gap or lost its link to the other meanwhile, the replica waits for the missing member.
One member's death breaks no link among the rest, so it delays no takeover for long.
A balancer that spreads connections may also lead to the member that remembers. So each round of questions opens as many new connections as there are members, and heeds whatever they recall.
That was the attempt at the rest. It can't close it, since no member but one can be demanded: a dead one and one that the balancer never chooses look the same.

**Open,** where the balancer leads to no member that remembers, and the one that it does lead to shows nothing: its `/metrics` are hidden, or it was never inspected before and was not itself restarted, or it has yet to notice that it was cut off, which takes etcd 5 s.
There no fix keeps the takeover. Compare two runs. In the first, the partner dies with the leader, and the member that the replica reaches is silent, or has no leader, for some seconds.
In the second, the replica is cut off with that member, the partner takes over, and a second member joins the first with an empty disk. The replica is told the same in both: the record as it left it, and a new term. In the first it has the only state, after a single fault, and must serve.
It is then as safe as etcd itself: [no member may start from an empty or old disk](../docs/deployment.md#replacing-a-member). It may also [hear its successor](bug-83-nothing-is-left-to-tell-of-a-newer-state.md) on the clients' network.

**Cost.** One request for the list every 10 s from each replica, and one more to each member if the endpoints don't name them.
Behind a balancer that hides the members, a takeover after a gap waits for one reading of `/metrics`, and for the third member if the second was away too. During a gap it also opens a dozen connections a second.

**Tests.** `RecallsFromMembersThatNoEndpointNames` and the four after it, and `OneMemberTellsWhichOfTheOthersItHasLost`, in [etcd_test.cc](../src/io/etcd/etcd_test.cc); `OneMemberThatAnswersAtEveryAddressIsNotEnoughAfterAGap` and the next, and `BalancerTest`, in [lost_record_test.cc](../src/protocol/replica/lost_record_test.cc). The last of those is expected to fail. The simulator has no balancer, and the new connections were tried only against a scripted one.
