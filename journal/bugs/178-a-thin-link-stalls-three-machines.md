# Bug 178: a thin link between three machines stalls a client for over 2 s

Found by: the simulator, in 1 of 1,200 overloads.

**How it shows.** The link carries a few kB/s between every two machines. The primary puts its backup out after 0.9 s, and can't pair with the spare. The standby claims the service, can't either, and goes alone 1.44 s after the link became thin.
Other clients are then answered, but one has still had nothing 2 s after it began to wait. Nothing is lost. The script fails with 8 of 30 seeds.

**Cause.** The first guess was that the next joiner's cut held output again, but the trace shows output flowing. In three more traces the client's request and its first two repeats had all gone to the primary that was then put out. Its successor never had them, and the third repeat came after 2 s. So this is [bug 84](84-a-lost-request-waits-for-its-clients-timer.md), brought about by the change of primary. In periodic mode 7 of 200 such runs show it.

**Why it was left.** In five more traces the clients had learnt timers of up to 0.8 s from the thin link, and in most a repeat still lay in the old primary's queue. Three cures were weighed, and none was built.
To send that queue over the link needs the very link that is thin. To send it over the clients' network has a replica without a lease speak there. And to refuse the standby a late claim lets a primary with a bad card go alone beside two sound machines.

A fourth was weighed later: a claimant that can't pair either hands the service back, so that the machine which holds the requests goes alone. But a spare that is only slow would then leave the state on the machine that failed first, which trades a stall for a loss.
Of 14,000 fresh overloads, 8 stalled a client for 2 s. Three seeds show a stall after a claim where one machine's link only delays its messages by up to 150 ms.

**A failed attempt.** The third cure was then built: a spare summoned nobody in a window of 500 ms or less. One thin link's stalls fell from 3 of 40 seeds to none. But `lane_cut_in_deploy` left the state on the one faulty machine with 14 of 30 seeds, where it had with none. So it was undone.

## A summons has ballast

A claim strands the requests that the primary holds, and is worth that only if the claimant can pair. On a thin link it can't, but the summons was 24 bytes, and passed. It now has 12 KiB, and the standby already hangs up on one that takes over 100 ms.
So under about 120 kB/s between spare and standby nobody claims, and the primary goes alone with its requests. A faulty primary's two sound neighbours have a sound path, so rule 20 loses nothing.

The size is what TCP sends in its first flight. A larger one would tell more links apart, but would take several round trips, and so fail between distant machines. An older release passes over the ballast.

| | before | after |
|---|---|---|
| Five scripts of a thin link that lasts, 40 seeds each | 14 stalls | 0 |
| The same 6,000 fresh overloads | 4 | 2 |

**Cost.** 12 KiB for each summons. A summons can now meet a lost packet nine times as often, and is then repeated after 300 ms.

**Open.** A claim that does come still strands requests. A client whose timer is *r* sends at 0, *r*, 3*r* and 7*r*, so any move of the address after 0.86 s is too late for some *r*. Three ways are known:

- The link heals just then, so that a later summons passes. That is one of the two overloads, and this fix brought it about.
- With `when_overloaded = "alone"`, the guest's writes outrun every link. That is the other.
- One machine's link delays messages by up to 150 ms.

Not to repeat a summons that came too late would close the first, but one lost packet would then leave a faulty primary alone. That trades a stall for a loss, and was not built.
The whole cure is for the old primary to hand its queue to its successor. It has no link for that, since the one that there is belongs to the joiner. That is untried.

**Tests.** `AThinLinkBetweenThreeMachinesStallsNobodyForTwoSeconds` in [scripted_test.cc](../../tests/sim/scripted_test.cc), and `sim_catches_summons_has_no_ballast`. `NorDoesAClaimThatComesLate` is expected to fail.
