# Bug 178: a thin link between three machines stalls a client for over 2 s

Found by: the simulator, in 1 of 1,200 overloads.

**How it shows.** The link carries a few kB/s between every two machines. The primary puts its backup out after 0.9 s, and can't pair with the spare. The standby claims the service, can't either, and goes alone 1.44 s after the link became thin.
Other clients are then answered, but one has still had nothing 2 s after it began to wait. Nothing is lost. The script fails with 8 of 30 seeds.

**Cause.** The first guess was that the next joiner's cut held output again, but the trace shows output flowing. It was not traced further. The client's repeats may have gone to the primary that lost the claim, which leaves the request to a timer that has backed off.

**Test.** `AThinLinkBetweenThreeMachinesStallsNobodyForTwoSeconds` in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.
