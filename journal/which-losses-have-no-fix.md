# Which losses have no fix, as a reviewer judged

**The problem.** A bug that loses data or answers wrongly comes before speed, until it is fixed or shown to have no fix. A reviewer who had written none of the proofs read them, with their code and tests. The verdicts are model-labelled, and the sizes are the reviewer's estimates.

| bug | confirmed | could be narrowed, and then was | could be narrowed, and is not |
|---|---|---|---|
| 6 | No complete fix exists. | Drift, and many changes of offsets | A switchover without a copy (200 lines). A file that the backup lacks, and a power cut, which each take a redesign. |
| 82 | Both of its claims. | A deadlock of the whole server before the ACK | A deadlock of only some threads has no proof. |
| 83 | Way 1 within 2 s, and ways 3 and 4. | | Way 1 after a longer gap (15 lines), and way 2 (80 lines). |
| 154 | No fix for wrong contents, or for a silent backup. | A third takeover, and a lost mount | A file that the server has never had (150 lines). |
| 211 | It is fixed, but for the stated limit of a sole disk. | | |
| 7 | No fix without a spare. | A request that writes much memory | |
| 410, in a later review | [No fix without a third machine.](bugs/410-a-standby-stops-just-after-its-primary-has-died.md#a-review) | A stop while a spare joins | |
| 415, likewise | [No fix for a slowness of over 2 s.](bugs/415-a-slow-primary-is-put-out-while-the-spare-is-cold.md#a-review) What it loses is the limit of any lone replica. | | A shorter slowness, which a setting bears |
| 9, 107 | What they lose is the limit of any lone replica. | | They have no proof. A further probe might close them, so they stay open as outages. |

Speed work began once the third column was done. The last column was still open then.

**Why bug 83's longer gap was left.** The fix is to wait for the partner's machine after every gap of over 2 s, whatever etcd's members say of themselves. Then any outage or partition of etcd, with one dead machine, would need an operator's revival, which resets every connection.
That would guard only against members whose virtual machines are reverted with their memory, to within the 10 s between two readings of their `/metrics`. This is a choice, and not a proof.

## A second review, at `960792c`

A reviewer tried to refute each claim that no fix exists, by reading alone. Those of 81, 252, 410 and 791 stand. These are refuted in part, and none of the fixes had then been tried. Each bug's entry says what came of it.

| bug | a fix to try |
|---|---|
| 6, in periodic mode | When a request blocks unanswered, hold the checkpoint, run the backup on that input, and let the answer guard judge. |
| 7 | If a link port fails, carry the link over the clients' network. Wait out a long copy that makes progress. |
| 9 | Count the losses in numbered bursts that the gateway forwards back. |
| 29, 211 | Hold each answer of a pair until etcd has noted it, and carry on after 1 s of silence. |
| 82, without storage | Hold answers for a checkpoint that is kept in memory outside the guest. |
| 83 | Release alone only after 1.2 s of silence. A takeover that is confirmed later awaits the partner or a revival. |
| 107 | Send trains of probes between the replicas. |
| 117 | Have the backup send its copies straight to the primary's end of the overlay. |
| 154 | When files and answers both differ, keep both guests and pause. |
| 378 | Release what both agree on and both disks have synced, and let recovery heed the later disk. |
| 671 | Use fanotify's `FAN_ACCESS_PERM`, or let a write wait briefly for mounts to drop their pages. |

## A third review, at `5b49b6e5`

A reviewer read the attempts that followed, and ran nothing. The arguments of 154 and 211, and the narrowed ones of 6, 7, 9 and 29, stand. That of 980 does not, since it leaves out AIO. The attempts at 7 (a second path) and 82 (a store in memory) worked, and were dropped as a feature and for their cost, so they are not failed attempts.

| bug | neither proved nor tried |
|---|---|
| 6 | A checkpoint that the guest asks for, and a power cut |
| 9 | A gateway that answers no pings but forwards, and clients' losses as evidence |
| 29 | A virtual machine's generation ID |
| 83 | A bounded wait for the kept record's sync |
| 107 | Trains of probes between the replicas |
| 154 | A lost file that the backup has not noticed |
| 211 | A wait of 100 ms for etcd |
| 641 | A deploy that returns while its build is still on trial |
| 980 | Reading AIO's request while its caller sleeps, or refusing asynchronous writes at a stale end |

Since then the waits of [83](bugs/83-nothing-is-left-to-tell-of-a-newer-state.md#a-wait-for-the-kept-records-sync) and [211](bugs/211-a-disk-that-has-lost-its-last-writes-can-serve.md#a-second-try-they-wait-for-at-most-100-ms) were built. Each narrows its bug, neither closes it, and neither was kept.
Two tries at [what is left of 960](bugs/960-only-a-late-spare-knew-of-a-later-state.md#two-failed-tries-at-what-is-left) failed. [29's generation ID](bugs/29-a-copy-of-a-lone-primary-served-its-old-state.md#the-virtual-machines-generation-id) has an argument, which no reviewer has read, and no attempt.

## A fourth review, at `2f9cb119`

Each way of the third review was then tried or argued, but for bug 6's power cut, and each bug's entry says how. A new reviewer read those entries, and ran nothing. The verdicts are model-labelled.

| bug | verdict |
|---|---|
| 81, 82, 154, 227, 410, 641, 643, 671 | Covered. |
| 107 | Covered by three failed attempts. The third saved half of the runs, and its harm was not measured. |
| 990 | Fixed, though not tried under systemd. |
| 6 | Untried: a contest sent as input; a switchover without a copy where the drift is small; each disk storing its own guest. The entry's table has no row for a backlog, or for a connection that is backed up. |
| 7 | The second path worked, and was left as a feature. That is neither a failure nor a proof. |
| 9 | The two proofs stand. Untried: learn beforehand, by a few hairpins, that the gateway forwards. That would find a card which passes no IP behind a gateway without pings. |
| 29 | The pair is covered. A lone primary's wait was dropped for a stall that bug 1021 now accepts for a sole disk, so it is a choice. `vmclock` is untried. |
| 71 | Nothing was tried for the old runtime. Soft-dirty bits need no help from the guest. |
| 83 | The wait for the kept record's sync worked, and is unfinished. The wait after a long gap is a choice too. |
| 211 | The wait of 100 ms closed the part in which etcd is well, and kept P3. It was dropped for its cost, so it is no failed attempt. The rest is proved. |
| 225 | The pure computation is proved. Bug 794's entry says that an early job can't be told from a hang, which holds only for one that outlasts the bound. The takeover comes after 300 ms. Untried: allow it the 750 ms of periodic mode. |
| 415 | Proved for over 2 s. Untried: keep the slow machine as a holder of checkpoints. |
| 604 | Neither. Nobody has run it on so crowded a host since the fixes. |
| 672 | `io_uring` is covered. Untried for a batch of AIO's: find the request's write by its bytes, as `find_intent` does for one. |
| 960 | Covered, but for a second spare: one spare's word ends the wait for all. Untried: keep the warm spare's name in the kept record. |
| 980 | Untried on the old runtime: refuse an unseen write at a known end, or ask for the size first. |

Since then a small load on crowded cores has shown [bug 1150](bugs/1150-a-late-summons-leaves-a-slow-primary-alone.md), which has a fix left to try.
