# Bug 178: a thin link between three machines stalls a client for over 2 s

Found by: the simulator, in 1 of 1,200 overloads.

**How it shows.** The link carries a few kB/s between every two machines. The primary puts its backup out after 0.9 s, and can't pair with the spare. The standby claims the service, can't either, and goes alone 1.44 s after the link became thin.
Other clients are then answered, but one has still had nothing 2 s after it began to wait. Nothing is lost. The script fails with 8 of 30 seeds.

**Cause.** The first guess was that the next joiner's cut held output again, but the trace shows output flowing. In three more traces the client's request and its first two repeats had all gone to the primary that was then put out. Its successor never had them, and the third repeat came after 2 s. So this is [bug 84](bug-84-a-lost-request-waits-for-its-clients-timer.md), brought about by the change of primary. In periodic mode 7 of 200 such runs show it.

**Why it is open.** In five more traces the clients had learnt timers of up to 0.8 s from the thin link, and in most a repeat still lay in the old primary's queue. Three cures were weighed, and none was built.
To send that queue over the link needs the very link that is thin. To send it over the clients' network has a replica without a lease speak there. And to refuse the standby a late claim lets a primary with a bad card go alone beside two sound machines.

A fourth was weighed later: a claimant that can't pair either hands the service back, so that the machine which holds the requests goes alone. But a spare that is only slow would then leave the state on the machine that failed first, which trades a stall for a loss.
Of 14,000 fresh overloads, 8 stalled a client for 2 s. Three seeds show a stall after a claim where one machine's link only delays its messages by up to 150 ms.

**A failed attempt.** The third cure was then built: a spare summoned nobody in a window of 500 ms or less. One thin link's stalls fell from 3 of 40 seeds to none. But `lane_cut_in_deploy` left the state on the one faulty machine with 14 of 30 seeds, where it had with none. So it was undone.

**Test.** `AThinLinkBetweenThreeMachinesStallsNobodyForTwoSeconds` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
