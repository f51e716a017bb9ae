# What the fixes cost at the main load

Each [bug's entry](bugs/README.md) has its own costs. These are their sum, by `./run bench main --seconds 10`, on an otherwise idle virtual machine with 32 EPYC cores. The two commits ran in turn, three times each. Times are in ms.

| | p50 | p99 | p99.9 | longest wait | link's bytes a request |
|---|---|---|---|---|---|
| `6b8b72c` | 0.11, 0.10, 0.11 | 0.43, 0.43, 1.7 | 1.9, 19, 26 | 9, 32, 32 | 624, 633, 629 |
| `adefc5d` | 0.10, 0.10, 0.11 | 0.72, 1.25, 2.56 | 26, 36, 26 | 41, 51, 43 | 638, 636, 633 |

The median is unchanged. **The tail was worse in each pair of runs,** though the ranges of p99 overlap, and runs of 10 s are short. Why is not known.

A second comparison, of 15 s a run, did not bear that out. One run, in which the host kept the processors waiting for 12 s in all, had a p99 of 6.6 ms, and the other two were within the old range.
The stalls are those of `./run bench failover --seconds 30`, and did not change.

| | p50 | p99 | p99.9 | primary killed | backup killed | primary paused or cut off | backup paused or cut off |
|---|---|---|---|---|---|---|---|
| `6b8b72c` | 0.12, 0.10, 0.11 | 0.61, 0.86, 0.36 | 3.1, 3.2, 1.1 | 327, 337, 327 | 116, 127, 120 | 319 to 332 | 113 to 122 |
| `8008899` | 0.13, 0.15, 0.10 | 0.53, 6.55, 0.34 | 3.0, 13, 1.2 | 334, 329, 340 | 122, 122, 118 | 315 to 336 | 111 to 124 |

A third, on a calm host and with nearly all the fixes, is the clearest, since no ranges overlap. **The median rose by 0.03 ms and p99 by 0.13 ms, which is about two fifths of each.** A checkpoint's pause grew from 0.09 to 0.15 ms. Which fixes did that was not traced.
The stall at a kill is about 6 ms longer, and a rejoin took 3.0 to 3.3 s against 2.7 to 3.1.

| | p50 | p99 | p99.9 | primary killed | backup killed | primary paused or cut off | backup paused or cut off |
|---|---|---|---|---|---|---|---|
| `6b8b72c` | 0.094, 0.086, 0.083 | 0.32, 0.29, 0.27 | 1.2, 1.0, 0.96 | 329, 325, 324 | 124, 115, 115 | 320 to 325 | 111 to 122 |
| `650c54e` | 0.129, 0.118, 0.114 | 0.46, 0.42, 0.42 | 1.8, 1.5, 1.4 | 334, 331, 328 | 123, 122, 118 | 324 to 331 | 113 to 123 |

Apart from the main load, the fixes of bugs [109](bugs/109-a-proxy-hid-that-members-were-missing.md) and [110](bugs/110-a-backup-waited-after-a-member-stood-still.md) have each replica of a pair read etcd's list of members, and each member's metrics, every 10 s.

## Availability

These are waits that `6b8b72c` did not have. Each bought an end to lost data or a wrong answer.

| bug | when | what it costs |
|---|---|---|
| 1, 8 | A replica has reason to doubt itself as its partner dies. | It acts 300 ms later, or 600 if it is sick. **So the takeover within 200 ms (F3) now holds only for a replica that is well.** The bound of 2 s stays. |
| 6 | The backup's server has answered a client that the primary's has not. | All output waits for up to 300 ms, or 800 if the backup can't take over. Twins whose threads race can cost up to four needless failovers. |
| 7 | A backup's process is stopped, or dies within 30 s of a pause. | Clients wait for up to 400 ms, and not 100. |
| 24 | A replica has been out of touch with etcd for a second. | It serves again up to 0.5 s later. If its partner is gone, one member is away and a second was restarted, it waits for either to be back, or for `--revive`. |
| 34 | A server in a pair opens a disk's file of over 256 KiB. | It waits for a round trip of the link. If the backup lacks the file, it waits for a whole copy, or for 0.5 s and the backup's leaving if the image has no room. |
| 39b | A failover comes while a file of over 64 MiB is still being tagged. | A read beyond the tags waits until the new machine has compared those. |
| 83 | A takeover meets an election of etcd's. | It waits up to 0.5 s more for the silent partner. |
| 124 | A machine was put out for losing frames. | It stays out for 3 s. |
| 139 | A surge of requests is too much for both twins. | The backup stays, and clients waited 7 to 12 s at five times the main load, against about 4 s when it was dropped. |

That of bug [83](bugs/83-nothing-is-left-to-tell-of-a-newer-state.md) has each ask one member for its status as often, and has every machine write a small file whenever the record changes.

## The fixes of bugs 600 to 683

By `./run bench main --seconds 10`, on an otherwise idle virtual machine with 32 EPYC cores, in turn, with nothing stolen. The small load adds `--cards 100000 --connections 500 --rate 5000`. Every answer was right. Times are in ms.

| load | commit | p50 | p99 | longest wait | a checkpoint's pause |
|---|---|---|---|---|---|
| main | `94e9f9b8` | 3.1, 2.7, 3.0 | 7.3, 6.1, 6.5 | 20, 13, 22 | 0.22, 0.22, 0.24 |
| | `e283a53f` | 8.9, 11.6, 11.1 | 16.6, 22.0, 23.1 | 96, 56, 48 | 2.7, 3.6, 3.2 |
| main, `--storage none` | `94e9f9b8` | 0.12, 0.11, 0.13 | 0.52, 0.37, 0.37 | 7, 5, 7 | 0.10, 0.10, 0.10 |
| | `e283a53f` | 0.14, 0.14, 0.16 | 3.9, 3.8, 4.2 | 14, 13, 16 | 2.5, 2.7, 2.9 |
| small | `94e9f9b8` | 2.0, 1.9, 2.0 | 4.5, 4.4, 5.1 | 9, 10, 9 | 0.11, 0.10, 0.10 |
| | `e283a53f` | 2.2, 2.2, 2.4 | 4.8, 5.3, 5.7 | 12, 10, 14 | 0.30, 0.32, 0.35 |

**The main load's p99 is three times what it was, and ten times without storage.** The pause points to the fix of bug 168, by which each cut reads the guest's page tables. Stores are also no longer patched, for bug 670. The two were not timed apart.
The fix is kept, since it closes a way to lose data. Reading the tables outside the pause would win most of it back.

On `af10064e`, three runs of `./run bench spare-failover --faults 2 --seconds 30` stalled clients for 693 and 1,062 ms, 569 and 868, and 717 and 930. Nothing was released alone. `94e9f9b8` lacks that benchmark.

## The fixes from `af10064e` to `e0f0fb5e`

Measured in the same way, by `./run bench main --seconds 8`, and by `spare-failover --faults 2 --seconds 8` with the small load. Nothing was released alone.

| | `af10064e` | `e0f0fb5e` |
|---|---|---|
| The main load's p50 | 9.2, 10.3, 10.5 | 10.7, 8.2, 13.6 |
| Its p99 | 20.6, 21.1, 21.4 | 24.8, 15.0, 23.9 |
| The stall when the primary is killed | 387, 400, 412 | 430, 449, 474 |
| And the backup | 185, 210, 195 | 273, 275, 266 |

A failover takes 50 to 80 ms longer, so that [a hiccup costs no copy](a-hiccup-costs-no-copy.md). The main load shows no change beyond its spread. A lone replica's wait for etcd (bug 211) and the longer cuts of large guests (bug 168) were not timed.

## Failovers at the main load, from `af10064e` to `52302525`

With storage and a warm spare, on a virtual machine with 32 EPYC cores that ran nothing else, in turn. The first two columns of stalls are from `./run bench spare-failover --faults 2 --seconds 20`, which fills the cards. The others are from `failover --spares 1 --seconds 36`. Times are in ms.

| commit | stolen, s | the two kills | primary killed, paused, cut off | backup killed, paused, cut off |
|---|---|---|---|---|
| `af10064e` | 26 and 40 | 769, 1,403 | 536, 734, 620 | 204, 204, 235 |
| | 20 and 87 | 649, 691 | 1,273, 817, 577 | 406, 233, 226 |
| | 81 and 1 | 696, 1,082 | 617, 788, 511 | 295, 222, 214 |
| `52302525` | 141 and 104 | 1,836, 1,410 | 1,024, 1,236, 1,041 | 1,570, 323, 295 |
| | 36 and 11 | 924, 1,048 | 717, 928, 691 | 609, 331, 301 |
| | 6 and 1 | 797, 900 | 602, 660, 625 | 317, 305, 308 |

No answer was wrong, no stall reached 2 s, and the kills of the first benchmark released nothing alone. The second doesn't count that. A lost backup costs about 0.1 s more than it did. For the primary, the host's noise hides any change.

## The whole of the fixes, at `2f9cb119`

By `./run bench main --seconds 8`, and the small load for 5 s, on an otherwise idle virtual machine with 32 EPYC cores, in turn. Every answer was right. Times are in ms. The host stole 9 s from each of the two runs that have a star, and nothing from the others.

| load | commit | p50 | p99 | longest wait | a checkpoint's pause |
|---|---|---|---|---|---|
| main | `94e9f9b8` | 3.2, 2.7, 2.8 | 7.5, 7.2, 6.2 | 14, 26, 25 | 0.21, 0.21, 0.21 |
| | `2f9cb119` | 8.7, 7.3, 10.3 | 16.6, 18.5, 19.8 | 87, 30, 28 | 2.6, 2.4, 3.0 |
| main, `--storage none` | `94e9f9b8` | 0.10, 0.11, 0.10 | 0.31, 0.36, 0.34 | 8, 5, 6 | 0.09, 0.09, 0.08 |
| | `2f9cb119` | 0.25*, 0.14, 0.16 | 91*, 4.1, 4.1 | 306*, 16, 19 | 4.0*, 2.7, 2.9 |
| small | `94e9f9b8` | 2.1, 2.2, 2.2 | 4.8, 4.8, 5.2 | 9, 11, 11 | 0.10, 0.11, 0.11 |
| | `2f9cb119` | 7.2*, 2.4, 2.4 | 21.9*, 7.6, 5.3 | 39*, 39, 9 | 0.68*, 0.36, 0.37 |

So the cost is still that of the first fixes: p99 is 2.6 times what it was, and 12 times without storage. The later fixes added nothing that these runs can show.

**A rollback is slower.** In `./run bench deploy`, a build that exits kept clients waiting for 1,969, 2,087, 2,027 and 2,326 ms. The figure in the manual had been 1,159. See [bug 335](bugs/335-a-deploy-stalls-clients-for-too-long.md#at-the-main-load).
`./run bench volume` did not end within the 100 s that it was given, in three runs, so the mount has no new figure.
