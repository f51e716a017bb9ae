# A check of the promises before 0.3.0, 10 January 2027

This is outside testing: a tester who had not written the code ran the unchanged programs in labs. **The verdicts are model-labelled.** The ids are those of [the list](promises.md) and of [the last check](a-check-of-the-promises-at-d448d301.md). K1 to K6 are new.

**It was small, and the machine was starved:** eight shared processors, at a load average of 50 to 200. So it can judge answers and losses, and few stalls. "Held" means only that no run broke the row. Rows that [the open bugs](../docs/known-issues.md) break stay broken.

## What it found

No fault lost an answer or a file, or made an answer wrong. Three wrong answers needed no fault, and all came from the stacks of signals' handlers. CPython's own tests, run as a server's children, showed the first.

| what showed | on | now |
|---|---|---|
| In an executed program, each first call of a function took 16 KiB of stack, and overran a handler's. 338 of 4,000 balances were wrong after one signal. | `e2a71cfa` | [Fixed](execve-in-the-runtime.md), and tried again with three kinds of loader |
| A handler's stack of 8,192 bytes was overrun in any program. 112 balances were wrong. | `e2a71cfa` | [Fixed](a-small-signal-stack-gets-a-stand-in.md), and tried again |
| After that fix, coroutines that are made by way of `sigaltstack`, on stacks under 13 KiB, shared one stand-in, and each other's variables. | `7bf3aebd` | A second such stack is refused by name, which was tried |

These are harmless, and open. `SO_PROTOCOL` is refused on a Unix socket. `flock`'s lock ends with the last descriptor, where Linux keeps it while the file is mapped. `chmod` of a symbolic link itself gives `EINVAL`, and a pipe's reading end takes a write lock. A spare's status says "Disks that count: none".

## The records

| name | commit | what was recorded and judged |
|---|---|---|
| audit | `da9bd9e2` | The trials `lasting`, `planned`, `power` and `deaths-keeper`: 66 faults, and 140,000 requests beside the background load. |
| ledger | `e2a71cfa`, `da9bd9e2` | Three workers count each request in shared memory of four kinds, a file and SQLite, and answer with all the counts and a secret. 3,700 answers through 21 episodes, 12 of them of up to five steps, such as a deploy beside only the keeper and then the primary's destruction. |
| rewind | `da9bd9e2` | That server was rewound to a time under load, and the rewind undone. Every row was compared with the record. |
| mappings | `e2a71cfa`, `7bf3aebd` | 6,900 random mappings, stores, truncations, forks and execs, against a model that Linux had confirmed, across 36 faults and commands. |
| calls | `e2a71cfa`, `7bf3aebd` | 8,100 random calls on locks, descriptors and `epoll` by several processes, compared with Linux. So were 34 probes of `fork`. About 2,500 of CPython's tests ran, and two of its modules ran out of time. |
| pgbench | `da9bd9e2` | 360 transactions through four faults, and then `abreast restart`. None failed, and the four sums were equal. |
| package | `e2a71cfa` | The README's steps, in four fresh Debian roots. A script stood in for systemd, with the unit's user, capabilities and filter. |
| upgrades | `e2a71cfa`, `da9bd9e2` | In those roots, services of `b5dafe61` and of `94e9f9b8` were made by their own packages, and upgraded by the manual's steps under load. Each ran twice: stopped, and killed with an input log. Then came two kills and a deploy. All 100 connections, each answer and a volume's files were kept. Each old archive was verified, extracted and restored. |
| demo | `7bf3aebd` | `./run demo` from a clean clone, with the packages already installed. It passed. |

## After the last fixes

| commit | what ran again | result |
|---|---|---|
| `badfd5cc` | The audit's `lasting`, `power` and `planned`, and about six faults each of `warm`, `fast`, `hearing`, `far`, `cores`, `periodic`, `log` and `deaths-keeper`. The ledger's 14 episodes, the rewind, and a script for single rows | No wrong answer, loss or reset. Five trials had stalls over their limit |
| `87fd9674` | `lasting` and `power`: 26 faults and 67,000 requests beside the background load. The ledger's 12 episodes. The three finds, the package, and the upgrade from `b5dafe61` by a stop | **The audit held P1 to P7.** A single fault stalled clients for at most 1.5 s, and the pair was protected 3.2 s after a power cut. The rest held too |

Commits after `87fd9674` were not checked.

**The audit's other complaints,** each read in its capture or logs:

| complaint | cause |
|---|---|
| Stalls of up to 6.3 s, and of 25 s in `warm`, which also had three needless failovers | Starvation, in the two that were read: the replicas logged their waits for a processor throughout. The others were not traced |
| Two senders at once | The judge still looked for "Alone in epoch" in the logs, and so misread a slow backup's repeated joins. It is mended, and that record then has none |
| An ACK taken back after an outage | The old ACK that rule 2 allows. It came later than the judge's one second |
| An ACK and a window taken back in `log` | The keepalive that asks for a timestamp, whose ACK is old by two on purpose. The judge doesn't know it after a FIN, which is not mended |

`previous_release.py` passed 11 of its 12 tests against `b5dafe61`. In the other, the test had left a folder to root that the unit's user needed.

## The cases

All 187 small cases ran on `e2a71cfa`, and 159 held. **None of the other 28 lost data or gave a wrong answer.**

| cases | verdict |
|---|---|
| `crowd-hides-the-culprit`, `drifted-twin-stalls-takeover`, `hash-collision-steady`, `hiccup-then-death`, `hiccup-then-death-paused`, `housekeeping-causes-failovers`, `mapped-database-crawls`, `old-crash-stalls-takeover`, `periodic-primary-crawls`, `slow-primary` | Starved. Each held on `da9bd9e2` or `7bf3aebd` at a lower load, two of them only at the third try. |
| `link-port-fails-first`, `lossy-primary` | Stalls of over 2 s, which were not traced. They held once in four runs and once in three, on `7bf3aebd`. |
| `primary-hears-slowly`, `primary-loses-ip` | Stalls of over 2 s in both runs: bugs 107 and 9. |
| `struck-disk-blocks-return` | The known issue of a crash beside a failed disk. It held the second time. |
| `deployed-flaw-has-no-way-back` | It doesn't know `abreast restart --as-configured`, which a slow start makes necessary. It held the second time. |
| `priority-tagged-frames` | It lacked `ethtool`, and held with that. |
| `past-connections-crash-the-survivor` | No verdict in three runs. The crowded pair parted under its flood of connections, before the fault. |

Ten are obsolete: their set-up waits for something that seats have ended, such as `protected` with a machine away. **Each held once that was mended,** with its own demands, but for the two that are named.

| case | replaced by | what the test leaves out |
|---|---|---|
| `deploy-chills-the-spare` | test_deploy: `the_spare_has_the_new_build_as_soon_as_the_pair` | |
| `spare-keeps-freed-memory` | test_freed_memory: `a_warm_spare_does_and_is_still_a_true_copy` | Storage |
| `outsider-hides-rollback` | test_old_states: `a_backup_that_wakes_after_a_rollback_...` | Storage, and a second stale replica |
| `restore-over-the-living` | test_old_states: `a_replica_that_was_given_up_is_not_revived_...` | Storage |
| `forgetful-etcd-member`. The mended case asks for the connection to go on, and no longer for the same guest | test_old_states: `one_that_votes_with_an_empty_disk_...` | Storage, and a member with an old disk |
| `revive-misses-the-latest-disk`. Nobody answers alone now, so that disk serves by itself | test_disks_without_record: `a_revival_on_the_spare_finds_the_disk_of_another_seat` | An older disk on that spare |
| `switchover-meets-wipe` | test_arbiter's wipes, and the simulator | No system test wipes etcd during the swap |
| `flipped-record-blocks-return` | test_bad_disks: `the_kept_record` | A change that leaves the file well formed |
| `failed-sync-is-built-upon` | test_bad_disks: `nothing_is_built_on_a_commit_that_only_the_page_cache_has` | |
| `stop-while-storage-changes` | test_power_cuts: `it_stops_with_the_rest` | |

## The verdicts

A row's commits are those of its records. "By cases" means on `e2a71cfa`, and only for what those cases try.

| ids | verdict |
|---|---|
| B1, B2, B3, B5, B14, B15, B17 | held: audit, ledger, demo |
| B4, D10 | held at small size on `87fd9674`. B4 was missed in starved runs before that |
| B6, B7, F4 | held: the audit's capture, with all cut and with etcd lost |
| T1 | held, but for the two old ACKs above |
| O1 to O6, D11 | held for answers, and stalls were not judged: the audit on `badfd5cc`. No network was routed, and no output paced |
| F5, R1, D13, C4, S3 | held, once each, on `badfd5cc`. S3 only for the socket's mode |
| F8, F10, F11 | held: audit, ledger. Lost packets were not counted |
| K1. The other two machines have all that clients were told | held: 29 deaths of a sick machine released nothing alone, and the ledger outlasted the destruction of three lone primaries |
| K2. An empty or old etcd makes no old state serve | held: ledger, and the mended cases |
| K3. A revival serves the latest disk | held, in part: no revival was needed in its case |
| K4. `restart` keeps the files and the store | held: ledger, mappings, and its case |
| K5. A rewind serves a state that once was, and can be undone | held: rewind. No secret came twice |
| K6. Several processes have every promise | held: ledger, mappings, pgbench |
| G2 | **broken** by the three faults above, which are closed, and still by the two differences of locks |
| G4, V3, E2, E3 | held: mappings, ledger |
| N1, N2, N6, D1, D9, D14, C1, C2, C5 | held: audit, ledger, upgrades |
| C3, E1, E8, E9, E11, E13 | held: upgrades. C3 only on the same machines |
| A1 | held: package, but with no real systemd |
| T4 | held: ledger with `--verify`, and its cases |
| B12, B16, T5, T7, T8, F1, F2, R2 to R6, G1, G3, G5 to G7, A2, A3, A5, S2, S4 to S6, N3, D2, D4 to D8, D12, C6, C7, C9, V2, V5, V9, V11, V12, E4, E6, U1 to U5, M1, M11 | held by cases, in part |
| B8 to B11, B13, T2, T3, T6, F3, F6, F7, F9, O7, A4, S1, S7 to S9, N4, N5, D3, C8, C10, V1, V4, V6 to V8, V10, E5, E7, E10, E12, U6, U7, M2 to M10, M12 | not checked. Only the project's own tests hold them |

**Not run:** anything at the main load, the six large cases, the cases' variants, the audit's other trials, the cases on any later code than the table names, fresh seeds of the simulator, and `./run test` from the clean clone.

## The small cases again, on the last code

On the code of `474995a2`, ten at a time, 174 of the 187 held. Ten of the rest are the obsolete ones above, and two are bugs 9 and 107.

The last is `busy-primary-waits-for-dead-backup`, which then failed in one of eight more runs, in lockstep. The primary's server had a busy thread, and the backup was killed 0.45 s later. Nine seconds on, that primary was alone in epoch 3 and said "Waiting for a lease". It is not traced, nor is it known whether earlier commits do the same: the case held in its one run on `e2a71cfa`.
