# The gate computes first, and keeps deadlines afterwards

A [later entry](the-gate-keeps-its-verdicts.md) replaces these phases.

The simulators no longer run beside the system tests: see [a later entry](the-gate-explains-its-failures.md).

**The problem.** `./run test` took 28 minutes at `9392a07`, and storage, volumes and pairing add tests. Ten of those minutes came before the system tests, in phases that each ended on a few cores.
Tests with deadlines also ran beside three compilers, and `WebTest.StrangersFromManyAddressesKeepNobodyOut` had once failed there, under the thread sanitizer.

**The rule.** Work that only takes longer on a crowded machine runs all at once: the sanitizers' builds, the fuzzers, clang-tidy, the simulations and Spin. Work with deadlines runs afterwards, with no compiler beside it.

| change | why |
|---|---|
| ccache, with paths hashed relative to the checkout | A whole build takes 35 minutes of processor time, and every fresh clone repeated it. |
| clang-tidy's clean verdicts are kept by a hash of all that the compiler read | The old stamps went by the files' times, and so were of no use to a fresh clone. |
| `guest_test` in six shards | Its cases ran in series. The shards took 20 to 40 s each, and 192 s in sum, on a shared machine. |

These were made together, and only the last was timed by itself.

**Not done.** The system tests still reserve what they did. 44 of them, with 4 to 6 cores each, kept 7.9 of 16 cores busy, so they could be packed tighter.
But they measure stalls, and a gate that fails by chance costs more than the minutes are worth.

**The web test's failure was not reproduced.** Under the thread sanitizer it passed 14 times of 14: alone, eight at once on four cores, and with the server's thread or the test's own sharing a core with up to six spinning processes.
So its cause is not known. The test is unchanged, and no longer runs beside a compiler.

**The simulators run last, at idle priority.** With sixteen shards of `simulator_test` under each sanitizer beside it, `WebTest.StrangersFromManyAddressesKeepNobodyOut` missed its deadline under the thread sanitizer.
So the unit tests that have deadlines now run without those. The simulators and Spin fill the cores that the system tests leave idle, once the heaviest quarter of those has begun. Nothing is dropped.

**Looking for tests that fail by chance.** Twice a tree passed the gate, and then failed it on one new test. Both were faults of the product ([bug 154](bugs/154-a-dying-primary-was-copied-over-its-twin.md), and [a large write](one-large-write-cost-a-copy.md)).
So the system tests that reserve at most six cores were run in random order on 16 cores, beside other labs, at load averages of 50 to 180. That made 1,095 runs of 646 tests, on several commits, and three failed.

| test | cause | remedy |
|---|---|---|
| `test_a_syn_flood` | The backup waited 111 ms for a core, and was dropped. | None: that is a sick machine. It failed 2 of 4 further runs at a load of over 100. |
| `test_one_warms_every_pair_and_joins_the_first_that_needs_it` | A stall of 2.4 s, at a load of 156. | None. It was not traced. |
| `test_crafted_pages` | Its server read a request of two segments in two parts. | The test sends requests of one segment. |

Other runs in that hour showed three more. One test needed etcd to restart within 2 s, another cut the power in step with its clients' retransmissions, and the guest's driver allowed a busy guest only 10,000 batches.
The tests that reserve 12 cores or the whole machine were not part of this search.
