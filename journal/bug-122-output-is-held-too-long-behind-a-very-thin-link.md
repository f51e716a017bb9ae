# Behind a very thin link, output is now and then held for over a second

**How it shows.** In one of some thousands of simulated runs with a bad card, whose link carries 5 kB/s while heartbeats pass, output waited for 1 s and the pair had not yet parted. That breaks rule 8. No answer was wrong.

**Cause.** Not diagnosed. The checkpoint that the output waited for had been begun 0.6 s before, so the output was older than the primary reckoned.

**Open.** No fix has been tried.

**Test.** `OutputIsNotHeldForASecondBehindAVeryThinLink` in [`overload_test.cc`](../tests/sim/overload_test.cc) is expected to fail.
`sim_sick_machines` was meant to draw fresh seeds, and has fixed ones only because this bug would often fail it. Make them fresh with the fix. `sim_fresh_seeds` still draws sick machines too.

Found by: the simulator, with seed 66087805166229.
