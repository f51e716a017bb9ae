# Bug 142: a change of etcd's password choked etcd in a fleet

Found by: a tester of this round.

**How it showed.** The new password was written to its file, which is the first documented step, in a fleet of 8 pairs. Soon no pair was protected, and failovers stalled clients for 3 and 36 s.

**Cause.** Each agent, replica and warm copy tried the new password twice a second on each member, and logged in anew with the old one as often. etcd hashes each, which takes some 60 ms.

**Fix.** [Upkeep](../../src/daemon/loop/upkeep.cc) takes one member's refusal of a password for all, and tries again only after 10 s, doubling to a minute. Once etcd turns away what is in use, it tries at its next look.
At first only a refused password counted as that, so a tester who revoked the old user's role paused a lone primary for 18 s. With new endpoints it waits only 2 s.
While the endpoints are unchanged it doesn't log in with the old one at all, since they lead to the same etcd.

**Cost.** A new user that is added to etcd only after the file names it is taken up as much as a minute later.

**It could last for good.** With a keeper's four seats beside four pairs, on four cores that lost a third of their time, no login was answered within its 1.3 s for over a minute. etcd hashes on for a client
that has given up, and each client came back at once. So [a client](../../src/io/etcd/etcd.cc) whose logins have run out twice now has only one under way, and doubles its patience each time, to 16 s.

**Open.** The second step still makes every process log in again, since etcd voids their tokens. On one crowded machine, the same fleet now kept its protection through the first step, and lost it for about 4 s after the second. Pacing the refused logins was tried, and shortened nothing.

**Test.** `test_a_password_that_was_refused_is_not_tried_again_and_again` in [test_upkeep.py](../../tests/system/test_upkeep.py). The open part's, after it, is expected to fail.
