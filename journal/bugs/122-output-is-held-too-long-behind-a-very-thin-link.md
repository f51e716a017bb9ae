# Behind a very thin link, output is now and then held for over a second

**How it shows.** In one of some thousands of simulated runs with a bad card, whose link carries 5 kB/s while heartbeats pass, output waited for 1 s and the pair had not yet parted. That breaks rule 8. No answer was wrong.

**Cause.** The backup reported how far its own guest had got, and the primary took all output up to there to be compared. But a large answer crosses a thin link hundreds of milliseconds after its request.
When it then miscompared, the primary counted its deadline from a later batch.

**Fix.** The backup also reports the last batch for which it has both guests' output. The deadline counts from the oldest answer beyond that.

**Cost.** A report of progress is 8 bytes longer, and the link has a new version. A quiet pair may send one more report for each batch. The time for which output is held, in the metrics, now includes that crossing.

**Test.** `OutputThatWasSlowToBeComparedIsStillNotHeldForASecond` in [`triage_test.cc`](../../src/protocol/roles/triage_test.cc). The simulator's check is `held`, and `sim_sick_machines` draws fresh seeds again.

Found by: the simulator, with seed 66087805166229.
