# Bug 410: a standby stops just after its primary has died

Found by: a fresh seed with overlapping faults. [An earlier entry](../tracing-the-last-fresh-seeds.md#two-checks-made-strict) had foreseen it.

**How it showed.** There is no storage and no warm spare, and `when_alone` is `pause`. The backup is asked to stop, and is put out. The primary's guest is killed 65 ms later. After 40 ms more the standby sees that the primary has written the record since its own last write, and ends with the only state.

**The first argument.** Any sign of life is old when it arrives. The one cure is that a standby never ends before another machine has taken its place, and then no backup of two machines could be restarted.

## A review

A reviewer who had written none of this tried to break that argument. The verdicts are model-labelled.

**It did not cover a third machine.** The standby ended as soon as the primary's window was over, even while a spare was joining. That window is 0 for a cold spare, and 1.1 s for a warm one.
So the advice to run a third machine left the state on one machine for the whole of a long resync.

**That part is fixed.** Without storage, a standby that is asked to stop asks its primary every 100 ms whether a machine is joining. It ends when it is overtaken, or when it has heard of no joiner for 1.5 s. If the primary dies meanwhile, the standby claims the service.

| check | without the fix | with it |
|---|---|---|
| The script `stop_beside_cold_spare`, under a new check of rule 21 | 5 of 200 seeds fail, as the planted bug `standby_ends_beside_a_joiner` | 0 of 500 |
| [A lab](../../tests/system/test_pair_rule.py) whose primary is killed 4 s after the stop, while the spare joins over 1 Mbit/s | | Nothing is lost |

It costs a pair without a third machine 1.5 s more of its pause. A spare that keeps joining and failing keeps the standby from ending, until either is killed.

**That fix at first made the gap wider.** Fresh seeds found standbys that ended up to 0.6 s after their primary's death. One had been cut off from etcd during the new wait, and went by its last look. Nothing had ever bounded the age of that sign of life. Now it must be under 150 ms and three round trips to etcd.

**The rest has no fix.** It is also all that is left of bug 252. Let there be no storage, and no machine that can join. Let a replica B that is asked to stop have to end, if its partner A stays sound.

1. Take a run in which A stays sound, so that B ends at some time *t*. All that B has heard by then, directly or through etcd, A had sent by some *s* before *t*.
2. Take the same run, but let A die between *s* and *t*. B sees the same, and so ends at *t*, with the only state.
3. Even news that took no time would not help. If A dies after *t*, and before B's machine has joined again, the state is lost too. That gap is the whole of the machine's upkeep.

The one way out is to drop the premise, and refuse the stop. That would pass the test, and save nothing: the operator would have to use SIGKILL, which opens the same gap without any look at the primary.

**What is left.** Without storage, a planned stop uses up the single failure, unless a third machine begins to join within 1.5 s, and the standby can reach its primary to hear of that.
A standby whose disk counts doesn't wait, since that keeps the state. One whose disk had been struck did not wait either, and a fresh seed then lost the state with the primary's disk.
That is fixed: it now waits as if it had no storage. The test is `test_so_does_one_whose_disk_has_been_struck` in [test_pair_rule.py](../../tests/system/test_pair_rule.py).

**Test.** `AndOneThatDiesJustBeforeItWouldEnd` in [scripted_test.cc](../../tests/sim/scripted_test.cc) is expected to fail. Its script has two machines, and fails with 14 of 30 seeds. The first script now passes, and is kept in `stopped_beside_dead_primary`.
