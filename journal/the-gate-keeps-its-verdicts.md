# The gate computes first, keeps those verdicts, and draws the same each time

**The problem.** `./run test` took 35 to 45 minutes with warm caches, and 60 with cold ones. By an estimate from outside testing, two runs in five failed one test by chance. Six seeds in 100,000 failed, and so up to half of all trees.
This entry replaces [the gate's phases](the-gates-phases.md).

All figures are from four cores of a machine whose load was 60 to 120, and whose host stole 30 to 45%. **The whole gate was not run while this was built,** so its gains in minutes are estimates.

## Two parts, and one allocator

`--compute` has all that gives the same verdict on any machine. If that fails, the gate stops. Then the unit tests with deadlines and the system tests run together, each pinned to its own cores.
The builds with sanitizers share all cores with the first part's jobs, which run at a lower priority. Each build's tests start as soon as it ends.

Jobs start widest first. Ordering by core-seconds packs as well, but would put 16 small labs beside the timed tests, and all labs sync one disk. The times are the last ones measured on the machine. The guesses (`usual_s`) were off by up to eight times, and are gone.

| change | gain by itself |
|---|---|
| A lab's etcd members start in turn | 1.7 s a lab, by outside testing. It was tried here with TLS, a fleet, a restart and a wipe. |
| 248 tests without a timed load have two cores | About 2.5 minutes (estimate) |
| The thread sanitizer neither builds nor runs what has one thread | 12 of its 32 programs, the simulator among them |
| Sanitized builds have `-g1`, not `-g` | 36.5 s became 28.1 for `primary.cc`, and 35.1 became 28.0 for a test. Reports keep their lines. |
| Their tests' own files have `-O1` | 28.0 s became 20.0. The product keeps `-O2`, since some of those tests have deadlines. |
| `tools/plant` uses ccache | The tests of one bug took 9.9 s, and 2.9 from the cache. It also no longer leaves 26 MB for each, 3 GB in all. |

**Not done.** The nine tests of heavy writing still have the whole machine. On eight cores Abreast has fewer threads, and `etcd_test` beside them would sync the same disk. That could not be tried on four cores.

## What a verdict is kept by

| key | |
|---|---|
| A hash of the program | Programs hold the checkout's path, so clones would share nothing. |
| **The commands that built it, and every file that they read** | Chosen. With them go the test's command and properties, each file or folder that those name, the seed if it draws, and the versions of the packages. |

No failure is kept, and no pass of a test in real time. Two ways to keep a false pass were found, and closed.

- A file is edited while the check runs. So a pass is kept only if none of its files, and no build rule, has been written since the run began.
- A header is edited while an object is being compiled. Ninja 1.11 then takes that object for up to date. That happened here, by a merge, and every replica crashed as it paired. The runner now finds such objects in Ninja's log, and deletes them.

## The same draws

[tools/seed](../tools/seed) hashes the protocol and the simulator, as the simulator had done for itself. The property tests, the fuzzers and Python's `random` in each system test now take that seed too. `./run test --search` takes a fresh one.
A fuzzer starts from `write_seeds`' corpus, in a fixed order and with fixed addresses, and has about twice the runs that ten seconds gave it here.
`peer_messages` had never tried an input of its own in the gate: its 1,138 seeds alone take 48 s. The load generator's own seed is still fresh, and so is all timing.

## Known kinds of failing seeds

A mark on a complaint's words would hide any other bug with those words. And a run ends at its first failure, so an excused stall could hide an answer that never comes.
So a kind is a patch that eases one check by just what its bug costs, and [judge-seeds](../tests/sim/judge-seeds) expects a failure only if all of these hold.

1. The complaint matches, and the trace has the bug's signs.
2. With the patch, the same run goes on and passes every check.
3. The test has one such failure at most, and one more for each 2,000 runs. It was three, until [a review](a-review-of-the-changed-tests.md).

| seeds, at `ec15c365` | the trace | the patch |
|---|---|---|
| 85022773879035, 85022773894482, 85022773925964 (P3) | [Bug 178](bugs/178-a-thin-link-stalls-three-machines.md): a link is slow, and the standby claims | A stall may last 4 s |
| 85022773891821 (a window) | [Bug 217](bugs/217-a-new-backup-took-back-some-window.md): a new backup's question | An empty segment may offer two bytes less |
| 85022773887394 (P5) | The primary is revived, and etcd's answer is lost. etcd is put back, and the same primary then restores its earlier record. It had released nothing in between, and has the latest state. | That is allowed, as it already is after a switchover that nobody heard of |
| 85022773967917 (P5) | etcd forgets that the primary went alone, of which the primary never heard. The backup writes its record 6 ms after their link has healed. The check looks every 10 ms, and so took the partner for silent. | The check also looks at the write. The run then ends as one in which only a swap was forgotten. |

Neither seed of P5 loses an answer or gives a wrong one. Both lie at the edge of [bug 83](bugs/83-nothing-is-left-to-tell-of-a-newer-state.md), under whose number they stand, and in both the check is stricter than the promise. Their patches could become the checks.

About 20,000 fresh seeds with the options of the other tests had no failure. That is some three times what the gate draws, so rarer kinds may remain. One seed of `--overload` from another search, 80277358687492, is bug 178 too.
The gate's own overloads at `62e35a90` then had two failures. 71066778869296 is [bug 412](bugs/412-a-full-network-is-taken-for-something-else.md), a wrong reason on a full network, which is now a fifth kind.
In 71066778869516 a thin link let no pair form, and a client stalled before any claim. So the sign of bug 178 is now the summons too. Both runs pass with their patches.

## The two tests that had failed

**`VerifiedWarmSpare`: an old primary rejoined, and was not warm.** That was the product's fault. The image's thread hands its tracked writes over when it is stopped, but not when it found its link reset first, which it looks for every 20 ms.
A paused primary that wakes sends into a closed connection, and so has 20 ms to hear of its eviction. On a crowded host it didn't, and then joined with a whole resync. Nothing was lost. The thread now hands over in that case too.
`LateNews` holds etcd's answer back for 0.1 s, and failed 2 of 3 runs without the fix. A first guess, that the spare's death had ended the tracking, did not fit the times.

**`WarmSpares`: a stall of 2.3 s.** Its three pairs verify each checkpoint, which [took three of its four cores](the-gate-explains-its-failures.md#three-failures-on-crowded-cores-traced). To split it into a test with the bound and one that verifies would have been looser.
A profile showed the time going into TLS, copies and page faults for 68 MiB, of which 64 are the authorizer's journal, nearly all zeros. A proof now leaves out pages of zeros, and the backup demands zeros wherever its guest or its shadow may have anything else. The test is unchanged.
It then ran once, beside another lab, and its longest stall was 1.0 s.

**A third: `WebTest.StrangersFromManyAddressesKeepNobodyOut`, under the thread sanitizer.** [Its earlier failures](the-gates-phases.md) had not been reproduced. Here it failed 10 of 17 runs, and 1 of 4 with `-O2`, which had been the first suspect.
For each caller that it accepted, the server searched its 128 clients for one to drop, even if that caller had long hung up. So once the kernel's queue was long, it stayed long. The server now passes over such callers.
The unchanged test then passed 14 of 14 runs, and 8 of 8 with answers that cost three times as much.

## Margins

Each system test notes the share of each limit that it used: its clients' longest stalls, its waits for a status, its assertions on floats, and its whole time. `./run test --tightest` repeats the nearest while a real-time process takes a quarter of each core.

The search of twenty tests, thirty times each, has yet to run: only about a third of the tests had margins, and few of those with a load. The four tightest ran three times each.

| test | share of its limit | with stolen time |
|---|---|---|
| `Lines`, a round trip of over a second | 93% of its bytes | passed |
| `Lines`, a thin line | 90% of its bytes | passed |
| `SlowEtcd`, answers that come a little late | a stall of 1,550 ms | passed |
| `Failover`, false alarms of the fast profile | a stall of 1,240 ms | **one stall of 2,015 ms,** on four cores where it asks for six |

That stall began as the primary was frozen, and its length fits a dial that lost two SYNs. The second would have come as the new primary's joiner caught up. There was no capture, so the cause is not proved, and it is not fixed. Nothing was wrong or reset.
Most other tests with a load stall for about 1,030 ms, which is one lost SYN. So their margin is one more.

## Every change to a test's cores or draws

| tests | before | now |
|---|---|---|
| `test_bad_disks`: `DeadDisks`, `FailedSyncs`, `StateFolder`. `test_crashes`, `test_create`, `test_datagrams`, `test_limits`, `test_mount_calls`, `test_restart`, `test_signal`. `test_deploy`: `ChangedMachines`, `StoringServer`. `test_fleet`: `ChangedFiles`, `UnfillablePlace`. `test_input_log`: `Replays`, `SeldomCheckpoints`, `UnreadCode`. `test_mount`: `Outages`, `Tools`. `test_names.Udp`. `test_power_cuts`: `BadDisks`, `Stopping`. `test_sockets.Dials`. `test_volumes`: `WithAVolume`, `WithoutAVolume` | 4 cores | 2 |
| `test_commands.Files`, `test_sockets.Sockets`, `test_updates` | 3 | 2 |
| `test_commands.Watching`, `test_security_hardening` | 6 | 2 |
| Those among them that have a load or read the clock | | as before, by `@on_cores` |
| Unit tests with deadlines | all at once, unpinned | 4 of their own, and 8 for `mirror_test` and `tracking_test` |
| Simulations, Spin and src/protocol's tests | unpinned, and ended after 1,200 s | 1 each, which builds may share. So the simulator has one thread, and they are ended after 2,400 s. |
| src/protocol's tests, `prior_art_test`, `simulator_test`, 100 seeds and the new `mappings_test`, under the thread sanitizer | run | not run |
| Fault schedules, and all else from `random` in a system test | fresh | from the seed and the test's name |
| Property tests | fresh | from the seed |
| Fuzzers | 10 s, fresh, on a corpus that grew in the build folder | a number of runs, from the seed, on the first corpus |
| The simulator's seeds | a hash of those files | another hash of the same files, and up to three failures of known kinds in a test |

Those 248 passed once each, two at a time on each pair of cores, and none used half of any limit.
Tests of threads, of several cores, of Go, of memory and of large files keep their cores, even without a load. No fault, load or limit has changed.

## The first whole run

At `5f3340d`, from a fresh clone on 32 calm cores, it took **30 minutes, and so misses the aim of 22.** The build and the computing part took 6.7, of which `sim_seeds`, on its one thread, took 5.8. Its verdict was not in the cache.
The 1,047 tests in real time took 23.4. The first nine minutes of those finished only about 120 tests, the widest, and two samples showed two thirds of the processor idle. Just before, `--compute` with mostly cold caches had taken 19 minutes beside other work.

1,401 checks passed, and one failed: recording a margin raised an error for a client that had stopped at a wrong answer, as that test demands. That is fixed. The next steps are to shard `sim_seeds`, and to stop the heavy writers from having the whole machine.

## Why 22 minutes are out of reach while each test has its own cores

The order of the jobs is not the cause. The system tests' last durations, times their cores, add up to 23 minutes of all 32 cores, and the run above took 23.4.

| cores | tests | minutes of the whole machine |
|---|---|---|
| all | 15 | 4.0 |
| 8 or 12 | 14 | 1.6 |
| 5 or 6 | 55 | 2.0 |
| 4 | 548 | 12.5 |
| 1 to 3 | 346 | 2.9 |

The processor is idle because most tests mostly wait. With no heavy writer alone the gain would be under three minutes. The rest needs tests without a timed load to share their cores, which changes the timing of some 500 tests of faults. That was not tried, since the machine was too crowded to tell its failures from others.

`sim_seeds` now has eight cores, and the other long runs one for each 500 seeds. Shards would each have expected a failure of a known kind, and so been less strict.
