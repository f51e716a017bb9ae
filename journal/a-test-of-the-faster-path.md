# A test of the faster path, 10 January 2027

This is outside testing: a tester who had not written the code read the changes from `e644b082` to `3d421db1`, and ran the unchanged programs in labs, with the default storage. **The verdicts are model-labelled.**
The changes were the watch on the address space's lock, the new order and pace of checkpoints, `execve`, `fork`, restore points and `rewind`.

**The faster path lost nothing and gave no wrong answer.** Five faults were found beside it. Reading suggested four, a comparison with Linux the other, and random faults none.

| what showed | promise | cause | since |
|---|---|---|---|
| `rewind` on a spare with an old disk said that it gave up "0.0 s", and gave up 18 s, with 11,447 answers. The point that it named for undoing that was the same old state. | K5 | It took its own disk for the present. | Fixed in `cc7172c3` and `1ee12ebc` |
| Redis behind a start script without `exec` lost every key in a deploy that succeeded. | E2 | Only the shell got `SIGTERM`, and its end was the server's. | Fixed in `3d421db1` |
| `tar --sparse` of a volume saved zeros for a file that the server had mapped, and succeeded. This was older than these changes. | N5, rule 14 | `st_blocks` left out what a mapping holds, and tar doesn't read a file without blocks. | Fixed in `da30548c` |
| `abreast restart` emptied a segment of System V that Linux would have kept. | K4 | Segments were not handed over. | Fixed in `7c9a2014` |
| About 50 s after a rewind, PostgreSQL began to crash over and over. `abreast restart` brought back all 17 confirmed rows. | C3, K6 | A revival changes the process's number, and it checks its lock file each minute. | [Open](../docs/known-issues.md#outages) |

Each fix was tried with the steps that had shown the fault. tar now gets the right bytes, but took about a minute for 2 MiB on a crowded host.

Two lesser things were met in rewinding, and `66a5eb3c` answers both, which was only read. An interrupted command stalled clients for 20 to 28 s. And a replica that slept through a rewind doesn't rejoin until it is restarted.

## What held

**This check was small:** four processors of a host with a load of 50 to 110, and at most 2,500 connections. So no stall was judged, and B4 and B8 have no verdict. "Held" means only that no run broke the row.

| promises | what was done | result |
|---|---|---|
| B1 to B3, B5, B12, B17, D1, N2, C1 | 36 rounds of `abreast-load` with one ledger for each lab, 16 of them on `3d421db1`. Each had kills, a pause, a switchover, a stop, a slow or failing disk, or a power cut, also in a deploy, and with either disk wiped afterwards. In 12 rounds thousands of connections redialled, so that changed offsets should force installs | held |
| O4, D11 | 17 such rounds on two cores, where 80% of answers differed. 13 with the input log and `max_processes` of 4 | held. The twin rested in only one of the 17, so **checkpoints that overlap in a rest were hardly tried** |
| M2, T4 | With the watch on, about 55,000 writes a round by `/proc/PID/mem` raced with the server's own, on both machines. Then a power cut, a kill or a switchover, six in all | held: the memory equalled the client's model |
| K6, C5, C6, E3 | A server whose children write private, shared and mapped memory, are killed, and run commands. The client kept a model of all three through kills, power cuts, a crash, a restart, a deploy and a rollback, also with `--verify` | held |
| K6, E2 | Four sessions of PostgreSQL inserted rows through a kill, two power cuts, a switchover and a deploy | held: 2,979 confirmed, and just those |
| rule 14 | 35 probes of locks, mappings, pipes, entropy and SQLite among processes, on Linux and in a guest | 30 were equal, three were named refusals, and one was `st_blocks`. In the last, a private mapping did not follow later stores by a shared one |
| B1, B17, E3 | Static, static-PIE, PIE and fixed programs executed each other under load, on one core and two, through faults, a restart, deploys and a crash. An executed file was overwritten, and removed | held |
| K5 | Rewinds under load on either replica, with the other dead, and with a slow disk, each then undone. To seven points, after 21 compactions and a power cut. Out of a crash loop | held: each state had once been, and each undoing had the last answer |
| K5, K2 | 22 rewinds met a kill of the command, a machine, the keeper, etcd or everything. After another, etcd and the keeper were put back | held: one history was whole each time |
| C2 | `save -` into `extract -`, with a mapped file | held |

Most rewinds, and two early runs of the load, were made on merges of branches that had yet to land, with direct writes to the store, which never did. Two things from those are not explained:

- Eleven faults in a row, with no time for clients to catch up, left five of 200 connections unanswered for 150 s. No answer was wrong. The clients' own timers had probably backed off that far, but no capture was taken. Later runs let the load settle between faults.
- Once, `fail-disk` and a rewind left that ext4 read-only, and its machine was still joining 90 s later, with no note on the primary. Three rounds of `fail-disk` alone on `3d421db1` each mended.

## Guesses that were wrong

- **The search at each cut might have hidden writes of the guest's own that take no fault,** since the watch passes over the guest. But the runtime reads files into memory outside the image, and populates only noted pages.
- **A vessel's page might be zeroed and punched before a scan sees it.** The queue of holes names it.
- **A later checkpoint might be described before the deferred commit of the last.** None is described before the next is ready to cut, and each way out of the sender pays its debt.
- **A compaction might overwrite a point's files.** It waits for the links, and a file with a second name never becomes a blank.

The changes to seats, descent and sole files were read once, and not tried. That showed nothing, and is weak evidence.

## The changed tests

Every changed system test was read, each change to a unit test that removes a line, and the simulator's oracle, history and scripts. **None is weaker in a way that could hide lost data.**

| test | verdict |
|---|---|
| `test_old_states`, `test_late_disks`, `test_power_cuts`, `test_input_log`, `test_restart`, `test_freed_memory`, `test_last_copy`, `test_deploy` | Stricter, or equal. `assert_no_old_answer` now demands an answer, where silence passed. |
| `ForgottenClaim` | The same demands. The other machine is paused, so its loading too is no longer tried. The pause must still come within 2 s of the load. |
| `test_sick_machines`, `test_heavy_writing`, `triage_test` | New demands, under the marks of bugs 107, 225 and 9. The demands on data are outside the marks. |
| `test_files`, `files_test`, `launch_test`, `previous_release` | They follow changed behaviour, and demand the new exactly. An upgraded fleet is now demanded to be unprotected until it is restarted. |
| `test_doctor` | Slightly less: nothing there demands the warning on write tracking any more. |
| The oracle | Two excuses are new. A standby's recovery may lose clock, as any recovery could. A session from before a revival at a fork may match the ledger that was given up, but must match one of the two whole. |
| `record_lost_beside_a_claim` | It lost its mark, but has another seed. The old one should have been kept beside it. |

Of the new system tests, one had a plain race. `test_exec`'s deploy by way of a script had the default timeout of 1 s, where the deploys of `test_deploy` that must succeed have 20. That was read, and not seen, and `09a7b9c6` mends it.
Three have only distant ones:

- `test_signal`'s lost signal needs two switchovers within the command's 5 s. They took about 1.
- `test_points` expects a `recovery` point on the machine that did not restart the server. If both load, both points are `restart`.
- nginx's 16 connections must reach more than one worker. In 12 tries they reached all four, and the busiest had at most 11.

`test_missed_writes` and `Watching` demand that the watch is on, so they fail without tracefs, or in a container with process numbers of its own.
