# The gate pins its tests, and explains its failures

**The problem.** Three trees in four had passed `./run test`, and then failed it on another run. The last one failed `FiftyPairs` and both `Hogs` tests. Its log was cut short, and its last lines named no reasons.

| change | why |
|---|---|
| Each `FAIL` line has its reason, and the last lines repeat it. The test's folder keeps the last status and the stolen time. | A failure may show only once. |
| Each system test is pinned to the cores that it declares. | They were only counted. |
| The simulators have a phase of their own. | Their idle priority did not yield to labs, whose daemons are in other scheduling groups. |
| The tests of heavy writing run alone. | All labs' disks and etcds sync one disk. A tmpfs for each would part them, but [eases every takeover](a-slow-disk-stops-the-arbiter.md). |
| A script's mark must match the whole complaint. A system test's excuses no wrong answer, missing answer or reset of a checking client. | A mark for two bytes of window had excused every failure of P1. `sim_mark_hides_no_wrong_byte` plants a bug under that mark. |

**What pinning changes.** On under eight cores Abreast doesn't spin, and has fewer threads. So only the tests that declare eight or more now run as on a large machine.
One test turned out to rest on that: on three or six cores a join fitted within the lowest limit of memory, with the old programs too. `Shortages` now declares eight.

## The failures that led to this

| test | what is known |
|---|---|
| `FiftyPairs`, after 55.5 s | Its traceback ends in `lab up`, before any client or fault, so no answer was wrong and no state lost. Its last line was cut off. The time fits [bug 607](bugs/607-a-machine-exited-if-etcd-was-slow-as-it-started.md), which failed it in the same place after 60.7 s, and is fixed. |
| Both `Hogs` tests, which began as that one failed | **Unexplained.** No reason was kept. To force it, the old programs ran `FiftyPairs` and then both on six crowded cores. The first failed, and both passed. Both read the replicas' `smaps_rollup` under a timed load, but that is a guess. |
| `test_cores`, a SIGSEGV after a takeover, at `94e9f9b8` | That tree had [bug 330](bugs/330-the-scavenger-punched-out-its-own-stack.md), which shows just so. There is no stack, so that is not proved. |
| `test_archives`, a disk struck as slow | [Bug 227](bugs/227-a-large-write-can-strike-a-disk.md)'s kind. Not repeated. |
| `ALongUploadGetsAScaledWindow`, at `94e9f9b8` | By reading, an upload then had to bring four windows within one period, of about five round trips, or its count began again. A leaky bucket has replaced that. No failure showed in 100 runs. The old code was not run again. |
| Twenty switchovers, with a stall of 2,054 ms. A thin line, with 0.5% too many bytes | **Unexplained.** [The tries](#tries-at-the-unexplained-failures) are below. The host was stealing up to 48%. |

**A lead.** On those six cores `FiftyPairs` failed in another way: etcd answered too late for all of 180 s. A replica that wants a lease asks every 60 ms while it has no answer, so fifty of them may keep a slow etcd slow.

## The first run with these changes, on `e283a53f`

| failure | cause |
|---|---|
| The packet fuzzer | [Bug 831](bugs/831-overlapping-sack-blocks-were-read-two-ways.md). |
| Every guest, under the address sanitizer | The new stack canary read a fifth key from an array of four. |
| `test_verifying_catches_a_core_whose_writes_are_missed` | The fix of bug 168 repaired the bug that the test plants. |
| One test each in `test_late_disks`, `test_old_states` and `test_bad_input` | They expected a log line, a kept record without a checksum, and a refusal, which the fixes of bugs 323, 629 and 651 had changed. |
| `ClientsThatNeverReadSlowNobodyElse`, in a later run under the address sanitizer, beside builds and labs | [The test's own race](#a-test-that-did-not-wait-for-its-server). A download took 53 round trips, where 20 are allowed. It then failed 3 of 200 runs, with up to 258. The plain build passed all of 1,160, and the sanitized one all of 500 once bugs 760 and 764 were fixed. Crowding one core did not force it. |

Before the runs, three of the gate's seeds failed, and their scripts are kept: bugs 830, 832 and 412.

One shard of the simulator's scripts, under the thread sanitizer, kept the machine waiting for minutes, and was ended by hand since the run had failed already. There are now 48 shards.
For the same reason its last 677 system tests were run apart, on 24 cores.

## A test that did not wait for its server

`ClientsThatNeverReadSlowNobodyElse` connects 3,000 hogs, and then counts the batches that a download takes. It assumed that the server had finished with the hogs by then.
But a lone thread is preempted once a batch has taken 100 ms of processor time, and then gets 1 ms in each batch. So the count included the server's backlog.

| a build that preempts after about 4 ms | the test as it was | with a wait until the server is idle |
|---|---|---|
| in every batch | 20 of 20 failed, with 135 to 183 round trips | 12 of 40 failed, with 21 or 22, since the download was preempted too |
| only in 16 of the hogs' batches | 31 of 40 failed | 0 of 40 |

The limit is unchanged. The first failures kept no record of a preemption, so this cause fits them, but is not proved for them.

## Tries at the unexplained failures

These ran on `0fb2fe35`, on three cores. To imitate the host, a real-time process took 48% of each core, in bursts of 15 ms on average and 80 at most.

| test | result |
|---|---|
| A thin line | No failure in 16 runs. With the bursts it carried 411,000 to 432,000 bytes, and without them 409,000 to 441,000. So the stolen time is probably not the cause. The limit of 450,000 is about three standard deviations above the mean, so chance alone may reach it in one run of some hundreds. |
| Twenty switchovers | No failure in 4 runs. |
| `Hogs`, clients that never read | It passed its one run. |
| `Hogs`, a SYN flood | It failed its one run, with a stall of 3.1 s before any fault. The median wait was 0.26 s, so the flood had overloaded what was left of the cores. Nothing was wrong or reset, and the pair stayed whole. That is a way in which this test can fail beside `FiftyPairs`, which pinning now prevents. |

## The run on `e0f0fb5e`

It failed `sim_overload`, with seed 263838296704086, which is [bug 178](bugs/178-a-thin-link-stalls-three-machines.md). A trial beforehand had stopped at the first such seed, and so had hidden this one: give it `--most-failures`.
The run was ended after its unit tests. Its system tests, but for `FiftyPairs`, were then run apart on 16 cores, and all 812 passed.

## With the default storage

`./run test --stored` gives the default storage to tests that otherwise have none. Its tests ran on `e0f0fb5e`, nine at a time on 16 cores, without those of `VerifiedWarmSpare`. 106 passed, and three failed.

| test | what is known |
|---|---|
| `VerifiedWarmSpare`, in an earlier run | [Bug 890](bugs/890-a-standing-backlog-kept-the-spare-cold.md), which is fixed. |
| Two of `Shortages` | [Bug 1020](bugs/1020-a-storing-primary-lost-its-only-thread-to-a-joiner.md), which is fixed. |
| `SlowEtcd`, answers that come a little late | A stall of 3.3 s: [bug 1021](bugs/1021-a-sole-disk-and-a-slow-etcd-stalled-a-takeover.md), whose fix was undone. |

## Seeds that were not traced

These failed on commits between `e0f0fb5e` and `03b91dd9`. A seed means another run on other code.

| seeds | complaint |
|---|---|
| 5426598948645, and 5426598948520 with `--overload` | P3 |
| 2990297780507 with deploys, 2990297780519 with storms, 2990297782955, and 191689586703100 with `--overload` | P3, after repeated takeovers because the primary could not pair with the spare |
| 106705021132222 and 106705021136143, with crashing requests | The clients never finished. |
| 68056118921508 with `threads`, and 5 of 1,500 seeds of its script without | The guest's clock had lost 150 ms. In that run a switchover waited 3.5 s for etcd, and a standby then took the service back. One more of the 1,500 asked for the restart of a replica of the latest pair. |
| 40587315522876, with crashing requests | A replica stayed out of touch for good. It may be bug 377, which has been fixed since. |

## The run on `960792c`

Three planted bugs were no longer caught, and none of those checks is mended yet. The `FAIL` line said only "It printed nothing", since CTest breaks such a verdict over two lines, which `CTEST_LINE` doesn't match.

| planted bug | what is known |
|---|---|
| `sick_standby_never_summoned` | Its script now shows it in 2 of 1,800 seeds (1212 and 1453), and the gate runs 300. It needs a better aim. |
| `spare_not_asked`, `notices_not_awaited` | By reading, bug 83's new look at restarted members stops the old state first. Their aims need members that are reverted with their memory. |

The lint, fuzzers, seeds, models and unit tests passed, with the sanitizers too. The run was ended after 34 system tests, and the other 806 ran apart, 18 at a time.
One failed, and is not traced: in `test_a_new_machine_is_sent_the_old_runtime_and_a_half_done_upgrade_can_be_undone`, a machine exited during `lab up`.

An earlier try, with 28 tests at a time beside three builds, was ended after seven failures. Four were stalls of 3 to 9 s. In `VerifiedWarmSpare` a standby joined, but not as warm.
Both `Hogs` tests failed too: the flood left 564 MiB where under 545 are allowed, and the hogs could send 768 more bytes where none are.

A reviewer read the changed tests, and these objections are open:

- The new excuse in the oracle's `before_discarding_state` matches bug 221, and probably hides it. It did, and [is gone](bugs/221-a-forgotten-claim-costs-a-second-load.md).
- `test_a_primary_that_once_missed_a_file_is_a_twin_after_a_switchover` no longer reached its subject. **Mended:** its file is now larger than `memory_mib`, and it fails without the fix of bug 120.
- No real Go guest is tried with a sealed vDSO. (One has been since: see [bug 742](bugs/742-a-sealed-vdso-went-unnoticed.md).)
- `only_unwitnessed_disk_is_left`, and the exemption of every RST in `replays.cc`, are too wide. The first now demands that no replica lives, that the machine which waits has the one whole disk that counts, and that the arbiter really lacks its position. The second now covers only connections that have sent a crashing request.
- The gate of rule 25 now catches three planted bugs before the oracle can. One should disable that gate too.
- docs/promises.md still says that a healthy pair needs no arbiter, without the new exceptions.

## The run on `52302525`

It passed, in 35 minutes. The three planted bugs were aimed anew, and the plain build passes the same seeds. `spare_not_asked` and `notices_not_awaited` now revert etcd's members with their memory, and show in 241 of 600 and 25 of 1,500 seeds. `sick_standby_never_summoned` uses the fast timing, and shows in 18 of 200.
`CTEST_LINE` reads a verdict of two lines. The upgrade's test passed 11 more runs and stays untraced, but the lab now says how a machine ended.
The objections about rule 25's planted bugs and docs/promises.md are met. A reviewer of the later changes found three tests looser, and that is open:

- The simulator's check of a sole disk trusts the product's own mark of bug 1021, and doesn't bound when that is set. Since then [the mark is gone](bugs/998-a-power-cut-after-a-slow-takeover-needs-a-revival.md), and so is the check's exception.
- A fleet's random faults now wait out the moment that shows bug 1050, which has a marked test of its own. **Mended:** that bug is fixed, and the wait is gone.
- `Shortages` with `--stored` can pass without meeting a shortage. **Mended:** [it demands the reason again](bugs/1020-a-storing-primary-lost-its-only-thread-to-a-joiner.md).

`test_but_gets_no_file_that_another_user` would also have passed if every `open` failed. It now also has two users create one name at once, and demands that the maker gets the file, and the other `EACCES` unless the mode lets it in. Among 14 tests at a time, the SYN flood of `Hogs` once more missed its limit of memory, by 1 MiB.

## Three failures on crowded cores, traced

These ran on four cores of a busy machine.

**The SYN flood's memory.** The growth from the second wave to the fifth was measured, with each mapping's share.

| labs on those cores | the pair | the larger machine |
|---|---|---|
| one or two, in three runs | stayed in epoch 1 | 512 to 514 MiB, and then 515 at most |
| four | lost its backup, which "could not keep up", in all four, and joined it again | 548 and 558 MiB in the two that ran to the end, and no more three waves later |

So a join under the flood leaves 35 to 45 MiB, mostly on the heap, and the misses of 546 and 564 MiB fit that. Their logs are gone, so it isn't proved for them. The test looked at the memory before the epoch, and so named the symptom. It now looks at the epoch first, with the same limits.
The flood overloads a lab that has one core, and two labs on four cores pass. The gate gives it four of its own.

**The hogs' 768 bytes.** With three labs on four cores, their buffers took 18 MB and were full within 2.5 s, and nothing more was taken in the next 11 s. The test allows 5 s. So that was probably the end of the filling, on a machine over twice as slow. It was not provoked.

**The fleet's warming test.** Beside a SYN flood it failed with a stall of 2.03 s, around a takeover. Its median wait was 242 ms, so it was overloaded throughout. The cause is `--verify`, which [is too slow for the bound](../docs/promises.md).

| three warm pairs, and no fault | cores in use | median wait | longest |
|---|---|---|---|
| verified | 3.0 | 61 to 77 ms | 536 to 742 ms |
| not verified | 2.1 | 1.5 ms | 16 to 26 ms |

It failed again beside one small lab, with 2.03 s: a request had waited 0.6 s when the primary died, and the verified join then took 1.06 s.
The test is unchanged, and can still fail where its four cores are shared. It was given six, but a reviewer found that looser, and it was undone. Two tests, one with the bound and one that verifies, were proposed and not tried.

**`--stored`.** At `d9eda699` 115 of its 120 tests ran, two at a time, and all passed. The four of `Shortages` ran later, on four cores and not eight. The one test of `test_overload` that declares twelve cores did not run.

**One more seed of [bug 178](bugs/178-a-thin-link-stalls-three-machines.md),** by its trace: 130179270842270 with `--overload`, in one run of that test's 600. A thin link healed while the standby was being asked to take over.

## The run on `d9eda699`, and a review at `2f9cb119`

`d9eda699` passed here, and failed in CI by [bug 1160](bugs/1160-a-test-failed-its-own-clients-dial.md). A reviewer who wrote none of it then read the changed tests, and ran nothing. The verdicts are model-labelled.

The three earlier objections are met. The sole-disk check has lost both exceptions. The fleet's `endure` has lost its wait. `Shortages` demands the logged reason again, and only bug 1020's own test accepts a join that fits.

Two changes are looser.
- `WarmSpares` has six cores, and had four. That eases a fault test after it failed. It failed beside a SYN flood on shared cores, and the entry shows no failure on four of its own. The two tests of that class that don't verify gain the cores too. It has four again.
- `SlowEtcd` with `--stored` was a hard test, and is now marked for bug 1021. Its steps and limit are the same. That is the honest price of undoing that fix.

| change | verdict |
|---|---|
| `make_clients_ask` | As strict. An entry with no MAC asks once a second by itself, and no test of silence listens for under a second. |
| 483, the start of a trial | As strict. It only moves the state that is judged to the deploy's own cut. |
| 483, a second founding | As strict. The clock is forgotten only where nothing has been released. |
| 483, the stamp | Unchanged, and its mark is gone. |
| The sole disk, and `slow_arbiter_not_awaited` | Stricter. The three unit tests that went had tested the mark that was undone. |
| `Shortages` | Stricter. With `--stored` it now runs without spinning and without glibc's stack cache, so only bug 1020's test has helpers. |
| `Hogs` | The same assertions in another order. |
| The simulator's gateway, `needs_no_revival`, `ip_lost_percent` | As strict. The new knobs are off unless a script asks. |
| The mount's tests, `joining_test`, the fleet's test of 1050 | As strict or stricter. `EPERM` for `ENOTCONN` is still an error, and no longer marked. |
| `542b0b7a` | It removes only tests of the code that it removes, and `copier.cc` is stricter. `test_nor_by_a_switchover` is marked, and has lost its run without storage and its `verify`. Bug 6 lists that way. |

These could fail by chance on a host that steals a third of the processor. None is likely.
- `test_the_next_start_needs_no_spare` and `test_it_needs_no_spare_that_has_just_died`: a last write to etcd that is 0.75 s late makes the service await the spare.
- `test_by_default_a_build_that_hangs...`: 6,000 requests a second under a ceiling of 10,000 frames, with a second deploy straight after the first. It needs 667 waiting entries before the second is up.
- `test_only_the_first_try_at_that_place...`: it needs a fifth of the machine's memory free, and no false alarm in pair1.
- `UnansweredEnrolment`: one false alarm before it begins makes `has_enrolled` true too early.
- `Hogs`' flood still fails if the pair loses its backup. Only the message has changed.
- `TenPairs` and `FiftyPairs` have not run with the new pings. Two of three that fail end `protected`.
