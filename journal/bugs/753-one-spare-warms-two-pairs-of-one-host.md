# Bug 753: one spare warmed two pairs of one host

**Found by** outside testing, at `bcbca326`.

**How it showed.** Two pairs of a fleet had their primaries on one host. One spare kept both copies, and another, which started later, stayed empty. The host lost power. One pair had its spare in 0.4 s, and the other answered alone, though its status had said `warm`.

**Cause.** A spare took any pair that had none, whatever its hosts, and no copy ever moved.

**Fix.** Of two pairs that share a host, a spare leaves one to another spare that lives, has the file and the room, and warms no pair of that host. Each spare now publishes its room. If the other has not begun within 10 s, the first takes the pair back, and tries that spare again after 30 s, 4 minutes and so on.
A spare that had lost the race for a pair also shunned it for 30 s, even once the winner had died, and no longer does. That was found by a wrong guess: the new test failed because it had put a spare on the primary's host.

Never keeping both would be simpler. But with a single spare, one pair would then answer alone after any failure of its own, which is commoner than the loss of a host.
The grace of a cold spare stays: without it that one could win the claim from a warm one.

**Cost.** A pair feeds one spare, so it is cold while its copy moves. The status says so.

**Test.** `WarmingBesideAnother`, in [warming_plan_test.cc](../../src/protocol/fleet/warming_plan_test.cc), and `test_two_pairs_of_one_host_get_a_spare_each`, in [test_fleet.py](../../tests/system/test_fleet.py).
