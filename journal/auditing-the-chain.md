# The audit of the pair whose backup releases

By someone who wrote none of the system. [Earlier audits](independent-review.md) judged a primary that released. Each trial was run once at each commit, on 14 cores of a busy, virtual machine.

[The latest audit](#5-january-2027-at-e1709b0) is at the end.

**At 0802415, P2, P4 and P5 held. P3's 2 s was missed in two trials on a tight network, and a window's edge went back by 2 bytes, which the audit counts against P1.**
Nothing was reset. No answer was wrong, but for the time of day in a trial during which the machine itself was frozen.

## What was judged

P1 to P6, as before. Rule 9 by the capture: one sender at a time, and silence without a lease. Rule 13 by who is primary after each fault. Rule 15 only by the stalls, on a network with little to spare.
The audit does not try rules 16 and 17, fleets, or separate machines. Those rest on [their own tests](../docs/promises.md). Its capture has both machines' frames, but only to its own clients, not to the load's.

| could be missed | now | seen to fail with |
|---|---|---|
| Since 7e084b2 ARP was judged only in an outage, so a replaced primary could have claimed the address again. | The address may move once for each fault, or twice if that races with a switchover. | one forged ARP, which the former judge passed |
| The well machine could have been the one to go. | It must stay, and losing the arbiter may cost no epoch. | a forged status |
| No trial had a slow guest, a backup cut off from clients, or a full network. | `ailing`, `main-ailing`, `main-lingering`, `main-tight` | the failures below |

Two checks were wrong, and were replaced. The same captures were then judged again.

- **The lab's packet queue reorders frames** by microseconds, as their IP IDs show, which passed for ACKs taken back (22 in the first two trials). Only with `--machine-pps`, a frame that its machine made earlier, and that is under 10 ms late, is excused from that check and the window's. A lower ACK in a later frame, forged, still fails.
- **Clean turns 0.3 s apart passed for two senders at once,** while a slow backup was dropped and rejoined. Each logged join or drop now explains one change of sender. All four true overlaps below, and the planted one, still fail.

## The first pass

| found at | in | what | since |
|---|---|---|---|
| 671ebf5 | `main-ailing` | **P3.** A backup cut off from clients stalled them for 6.7 s. Its detour filled the network, the probe then took it for well, and the detour ended, five times over. The pair said `protected` meanwhile. A later fault stalled for 3.1 s. | Fixed: 823 ms at 67753c4. |
| 67753c4 | `main-lingering`, `ailing` | **P5.** As a detour ended, both machines sent new bytes, for up to 25 ms. | Fixed by 7d329ac. |
| 67753c4 | `lasting`, `paced-downloads` | **P5.** A joiner sent while the primary still had frames queued, for 1 and 3 ms. | Fixed by 7d329ac. |
| 67753c4 | `idle-outage`, `lost-probes` | **P1's check of windows.** The edge went back by 2 bytes, having been rounded to its scale twice. No data is at risk. | Fixed later: [our window is not scaled](our-window-is-not-scaled.md). |

Between 671ebf5 and 67753c4, `main-tight` held with a longest stall of 1,496 ms, `main-lasting` with 964, `main-planned` with 667 and `main-outage` with 1,134. So did the other eleven small trials, and all five planted bugs were caught.

## The repeat, at 0802415

| trial | seed | verdict | faults, switchovers | longest stall, ms: audit, load |
|---|---|---|---|---|
| `main-ailing` | 826768 | **failed P3** | 4, 0 | 1,114, **2,877** (`slow primary`) and **2,467** (`slow backup`) |
| `main-tight` | 478822 | **failed P3** | 14, 1 | 1,365, **3,635** (`pause-guest backup`) |
| `main-lingering` | 392636 | held | 2, 0 | 681, 1,444 |
| `main-paced` | 153626 | **failed: spoiled** | 15, 4 | 21,156, 1,409 |
| `main-planned` | 272064 | held | 11, 4 | 314, 360 |
| `main-outage` | 536569 | held | 3, 0 | 302, 229 |
| `main-lasting` | 485608 | held | 16, 0 | 655, 873 |
| `main-churn` | 270325 | held | 4, 1 | 373, 358 |
| `main-page-hashes` | 706370 | held | 4, 1 | 368, 363 |
| `lasting` | 472712 | **failed P1's check of windows,** twice by 2 bytes | 17, 0 | 790, 1,033 |
| `ailing` | 472712 | held, once judged again as above | 12, 0 | 377, 378 |
| `paced-downloads` | 472712 | held | 11, 4 | 662 |
| `planned`, `brief`, `far` | 456131 | held | 46, 4 | 638, 657 |

The three planted bugs that were tried again were caught: `early_release`, `primary_releases_early` and `missing_fence`. There was no time for the other trials.
The stalls of outages are left out. The audit also counts a load that fails for its stalls against P6.

- **The two misses of P3 are not explained.** The change of role took 0.3 to 0.6 s, and the rest was a backlog. A lone primary needs 172,000 of the 200,000 packets a second, so that drains slowly.
  The machine may share the blame: early in `main-tight` the load stalled for over 0.1 s every 5.2 s with no fault, once just before this one, and the generator itself ran up to 80 and 101 ms late in those trials.
  In the first pass the same faults had cost 739 and 1,496 ms. Nothing shows which it is, so they stand as failures, to be tried on a quiet machine.
- **`main-paced` has no verdict.** The whole machine was frozen for about 20 s, and its clock then stepped, as an unrelated process's log and the replicas' own show. The load counted 1,110 answers as wrong, and those that it printed had only a time of day from before the step. It gave up on their connections.
  A run at fa69e57 had been spoiled in the same way, by three freezes. That one also had a stall of 4.3 s that met no freeze: it began as a resync ended, and ran on through a switchover and a kill.

## Tests that had been changed

| change | as strict? |
|---|---|
| The oracle's `timeout_of` | Looser, as the design is: a lease may last as long as any recent heartbeat asked. That is bounded by the link's delay in calm weather, and by 600 ms otherwise. |
| The simulated guest's `kTableIsKnown` | Yes. It follows the real guest, and gives the proxy less to go on. |
| The oracle's excuse for gaps | It was always for a stream's whole life, and now also follows some joins. It can hide a lost segment that is sent again later. It can't hide a breach of P2, since `History::compare` judges all that each client got. |
| `controller_test.cc` since d7e3eba | Yes: the threshold moved to 120 ms with the design, and is now held from both sides. But against 4a87159, `RepeatsDoNotPassForAFlood` allows 600 ms for a drop, not 200. |
| The squeeze of `congested` | Harsher, and needed: 150,000 packets a second no longer squeeze a pair. Its figures can't be compared with the earlier ones. |
| fd0a0c6 | Yes, with a new test of a dropped backup. A woken primary's segments are excused from when its resync begins, which is a little before it may send. |
| 59397e5 | Yes. The control that it swapped still shows that its test can fail. |
| 7e084b2 | **Looser for ARP,** and mended above. `stop primary` also excuses one change of sender now. |
| `ABadPointerIsNamed` | Stricter: the calls must now behave as on Linux. |
| The overloaded simulator, since acfb17d | **Looser in five ways.** A drop is excused from a round trip of 200 ms, not 500. Rule 8's hold isn't judged while both guests crawl. A primary that is 1.3 times slower may be replaced. A lone one that loses a third of its packets needn't say `congested`. The highest load is 0.55, not 0.6. None touches safety, but rule 8 is no longer shown for two slow guests. |
| 50,000 seeds for `partition_blamed_on_writes` | The complaint is the same. But a bug that shows in one seed of 5,000 would mostly escape an ordinary run. |

## Finding the code

From [the architecture](../docs/internals/architecture.md) alone, a request, a checkpoint and a failover could each be followed, and the 26 names that were looked up all exist.
It does not say where a guest parks, protects pages or acts on `kResend`, nor what code puts a `Primary` in a `Backup`'s place.

## Since then

The misses of P3 were [a backlog that could not merge](a-backlog-waits-where-it-merges.md), and the simulator's checks [have been gone over](the-overloaded-simulator-is-strict-again.md).

The stalls every 5.2 s were probably the host's. Its kernel runs DAMON's reclaim, which pages out cold memory after every ten samples of 0.5 s and the work between them. Nothing in a pair or the audit has that period.
That is not proved: the setting was not ours to change, and no later run showed the period.

## 5 January 2027, up to 0c00b7f

By another who wrote none of the system. **No answer was wrong, nothing was reset, and P1, P2, P4 and P5 held in every trial that was judged. P3's 2 s was missed once, with a mute backup on a tight network.
Three trials failed to stay protected, because backups were falsely taken to be silent.** The two former misses of P3 did not recur with their seeds.

Each trial ran once, on 16 cores of a shared virtual machine, beside other work. Small trials shared those cores three at a time. No clock was stepped. Stalls leave out those of outages.

| commit | trial | seed | verdict | faults, switchovers | longest stall, ms: audit, load |
|---|---|---|---|---|---|
| 0bc3831 | `main-tight` | 478822 | held | 14, 1 | 1,078, 1,140 |
| | `main-ailing` | 826768 | held | 4, 0 | 1,335, 1,779 |
| | `hearing` | 90101 | held | 9, 0 | 305, 321 |
| | `fast` | 90101 | held | 14, 0 | 233, 383 |
| | `joining` | 90101 | held, but only one fault met a resync, so its image is now filled | 13, 0 | 319, 355 |
| 0c62b39 | `warm` | 90102 | held | 7, 0 | 374, 442 |
| | `cores` | 90102 | held | 7, 1 | 690, 840 |
| | `mute` | 90102 | held | 4, 0 | 653, 674 |
| | `combined` | 90102 | held | 9, 1 | 666, 658 |
| | `main-joining` | 90103 | held, with 6 faults during a resync | 13, 0 | 718, 494 |
| | `main-mute` | 90103 | **failed P3** | 3, 0 | 1,917, **3,167** |
| | `main-cores` | 90104 | held | 7, 1 | 679, 1,181 |
| | `main-combined` | 90104 | **failed: not steadily protected** | 8, 1 | 968, 1,378 |
| 9c6eee4 | `main-lasting` | 389321 | held | 16, 0 | 665, 697 |
| | `main-combined` | 300164 | **failed: not steadily protected.** Stopped after 5 minutes, so its answers were not judged | 4, 1 | |
| 0c00b7f | `main-hearing` | 511873 | **failed: not steadily protected** | 7, 1 | 593, 736 |
| | `main-lasting` | 702914 | held | 16, 0 | 682, 716 |

At 0bc3831 the audit already had its own changes that are described below.

### The failures

- **`main-mute` is the system's, and is not fixed.** The load was at most 10 ms late. Clients heard nothing for 0.7 s, until the detour, and the backup was dropped at 1.0 s. Then for 0.3 s almost nothing left but repeats,
  and after one burst, for 1.4 s, about 40,000 answers a second left, under a load of 60,000. Why so few is not known. The same fault 9 s later was detoured at 0.4 s, and cost 1.3 s. It is [a known miss](some-client-must-hear-the-backup.md).
- **`main-combined` had 11 false alarms, and then 13.** Nearly all came within about 2 s of a join, when the fast profile's 18 ms begin to apply and the feed of the spare starts. The dropped backup then needs a cold copy, and that cycle went on for minutes.
  In the second run the main loops were watched for 170 s. They often waited 7 to 24 ms for a core, and once 96, and the host stole 370 s of processor time in 5 minutes. Three machines with three cores for each guest do not fit 16 cores, so that is no place for the fast profile.
  **But one drop was ours.** Just as its feed began, the backup's main loop slept for 28 ms in Linux's `expand_files`: its table of descriptors grew, which in a process with threads waits for every processor. Growing it before any thread starts should cure that, and has not been tried.
  `munmap` also blocked a main loop for up to 16 ms, but those waits were seen after drops. So nothing shows that all of these features together stay protected at the main load.
- **`main-hearing` had 4 false alarms before its first fault,** with the default timeouts, and one drop for lag after its last. That was very probably the machine: the load average was 55 to 81 on 32 cores, the host stole 920 s in under 4 minutes, and the load itself was up to 91 ms late. It was not run again, so it stands.

### What was not tried

The last commit had only the two trials above. There was no time for `main-planned`, `-outage`, `-lingering`, `-churn`, `-page-hashes`, `-paced`, `-fast` or `-warm`, for the other small trials, or for the planted bugs.
So an outage was tried only at the small load, and no fault raced with a switchover.

### The list of promises, and the judges

| | |
|---|---|
| A node that comes back catches up first (P6, rule 12), but each fault waited for `protected`, so none met a resync. | `joining` and `main-joining` now kill, pause and cut off a joiner, and its guest. |
| Rule 11 said that only the primary hears clients, and rule 2 nothing of an old ACK. | Corrected. |
| 242b9f8 excuses an old ACK from a new sender after an outage. | Right in kind, since a client ignores it, and the later ACK proves that the survivor has the bytes. But **it was too loose.** It passed a capture in which the ACK caught up 3 s late, and one in which the new sender took back its own. Both now fail, and the true capture still passes. |
| `test_a_crash_leaves_no_core_dump` waits for the crashed process to be gone. | As strict: it asserts the same. |

Rules 14, 16 and 17, fleets, `when_alone` and the claims of security still rest on their own tests alone.

## 5 January 2027, at 02f6036

By another who wrote none of the system, on all 32 cores. Each trial ran once, and the small ones five at a time. **Of 18, 17 held, and `main-tight` regained its protection too slowly.**
No answer was wrong, nothing was reset, and no single fault stalled a client for over 2 s. The planted `lost_page` was caught.

| trial | seed | faults, switchovers | longest stall, ms: audit, load |
|---|---|---|---|
| `mute` | 934026 | 4, 0 | 703, 778 |
| `ailing` | 934026 | 12, 0 | 400, 440 |
| `planned` | 934026 | 11, 4 | 247, 363 |
| `hearing` | 934026 | 9, 0 | 320, 322 |
| `lasting` | 934026 | 17, 0 | 666, 1,040 |
| `joining` | 934026 | 13, 0 | 232, 339 |
| `fast` | 934026 | 14, 0 | 680, 672 |
| `periodic` | 934026 | 9, 0 | 664, 727 |
| `edge` | 934026 | 9, 0 | 314 |
| `main-mute` | 33882 | 3, 0 | 1,319, 1,798 |
| `main-lasting` | 469530 | 16, 0 | 645, 719 |
| `main-hearing` | 648492 | 7, 1 | 358, 379 |
| `main-combined` | 936945 | 8, 1 | 628, 644 |
| `main-planned` | 133216 | 11, 4 | 225, 357 |
| `main-joining` | 428130 | 13, 0 | 424, 476 |
| `main-ailing` | 964310 | 4, 0 | 1,395, 1,933 |
| `main-fast` | 661017 | 12, 1 | 337, 282 |
| `main-tight`: **failed P6** | 954043 | 14, 1 | 1,212, 1,665 |

- **`main-tight` is not explained, and not fixed.** Four times protection took longer than the audit's 15 s. Resyncs under load took 6.7 to 21.9 s, mostly after a wait of 4 s, and two joins were given up as silent.
  During the longest, clients' median was 15 to 50 ms, so the resync was probably throttled throughout. Why that queue stayed is not known, and the host was calm then.
  The fixes since `22a420c` did not cause it: at `22a420c` the same seed took up to 23.7 s, **and also stalled clients for 3.5 s.** With that network and load but four cuts and no audit, both took 3.1 to 5.7 s.
- One pass of `main-mute` doesn't show that its earlier miss is cured.
- `main-combined` had one false alarm, as a detour began. The backup's own work outlasted the fast profile's 18 ms.
- The heartbeat's ack had grown without a new version of the link. That is mended.
- A backup that joins after a refused probe doesn't know of it, so [its keepalives](only-the-queue-probe-asks-in-the-services-name.md#other-failures-that-were-met) may still draw no reply from a lone client. That was found by reading, and left.

The simulated clients' loss window was checked against Linux, and shuts no sooner. `repeats_not_held_back` is caught in 144 of 2,000 seeds, where it was in 133. The other changed tests are as strict as before.
The other trials at the main load, the other small ones, and the other planted bugs were not run.

## 5 January 2027, at e1709b0

By a third who wrote none of the system, after [three small fixes](three-rare-test-failures-were-bugs.md). Each trial ran once. **Of seven, six held, and `main-joining` regained its protection too slowly.**
No answer was wrong, nothing was reset, and no single fault stalled a client for over 2 s. The planted `lost_page` and `missing_fence` were caught. `main-tight` and the other trials were not run.

| trial | seed | faults, switchovers | longest stall, ms: audit, load |
|---|---|---|---|
| `brief`, with stray signals | 79925 | 26, 0 | 300, 359 |
| `cores-lasting`, with stray signals | 40255 | 21, 0 | 702, 1,026 |
| `joining` | 571087 | 13, 0 | 314, 317 |
| `main-lasting` | 569128 | 16, 0 | 661, 708 |
| `main-cores` | 897333 | 7, 1 | 657, 717 |
| `main-planned` | 305174 | 11, 4 | 225, 329 |
| `main-joining`: **failed P6** | 229154 | 13, 0 | 1,012, 556 |

- **`main-joining` has the network of `main-tight`, and its symptom. It is not explained, and not fixed.** Four resyncs took 18 to 31 s, and clients' median over the trial was 38 ms.
  Before the three fixes, at `196eede`, the same seed failed five times, with up to 21 s. One run of each can't tell whether that difference is real.
- The stray signals were 1.6 million, sent to the guests through faults and rejoins. No guest died of one.
- No trial floods the link's port or the HTTP port. Those fixes rest on their own tests.

## 9 January 2027, at b5e030a4, on an overfull host

The four trials that are still owed a pass ran once each, with storage, on 16 cores of a host whose load was 70 to 180. **All four failed.** That host could not carry the main load at all, so they say nothing of a quiet one.

| trial | seed | faults | longest stall, s: audit, load | broken |
|---|---|---|---|---|
| `main-mute` | 751501 | 3 | 3.2, 30 | P3, P6 |
| `main-tight` | 105571 | 14 | 14.5, 30 | P1 to P4, P6 |
| `main-joining` | 658147 | 13 | 14.7, 30 | P1 to P4, P6 |
| `main-combined` | 807145 | none, since no spare became warm | 14.0, 30 | P2, P3, P5, P6 |

- **P1 and P4 were broken only by the audit's bookkeeping.** Its clients gave up 90 purchases and refunds, and its model knows only those that were answered. The records were replayed with the others too.
  Each of the 40 gaps in a card's history is filled by such requests, in number and to the cent, and no sequence number came twice. The cards' digests can't be checked beyond a gap. The background load had no wrong answer.
- P5 counts each change of primary that no fault explains. Its 7 are the 7 takeovers in the logs, which were false alarms of the fast profile.

The tests of the bugs that these trials stand for ran once each, at a load of about 85. Those of 67, 69, 136 and 146 failed as expected, and so does 139's. That of 102 passed, but it has only 100 downloads, and has passed by chance before. All six stay open.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### What it checks

Besides every answer:

- The capture tells the machines apart by their MAC addresses, and no two may send new bytes at once.
- The address may move only as often as the faults explain, and the machine that a fault leaves well must stay.
- A pair that isn't steadily protected within 15 s has failed, but gets 45 s more, so that the later faults are tried.
- An ACK may go back only on the first segments of a new sender after an outage, which [waits for a timestamp](a-timer-that-remembers.md), and must then catch up within 2 s. No machine may take back an ACK of its own.
- SACK blocks may name only bytes that the client has sent. The service sends them in `lossy-uploads`.

| wait | limit, from [stalls.py](../tools/audit/stalls.py) |
|---|---|
| Any request, and the load's dials, which it makes in `lasting` and `idle-outage` | 2 s. The audit's own dials fail only at 15 s. |
| One that an outage delayed | Linux's first try after the service has had 1 s to resume: about 7.5 s from the start of an outage of 2.4 s. One try more for each later fault that can have taken one. |
| With 1% loss | 2 s for the median request of every 100 ms. Of single stalls over 2, 4 and 8 s, only as many as chance explains. |

### The usual trials

[`__main__.py`](../tools/audit/__main__.py) lists them all. Some run the authorizer, and some a small server with other habits. Six run with a planted bug, which must be caught, and the audit says what caught each.

| trial | does |
|---|---|
| `idle-outage` | Kills the primary of 12,000 mostly idle connections before an outage of 4 s, and again 4 s after it. |
| `hearing`, `hearing-downloads`, `fast`, `cores`, `mute` | Try `--both-hear`, `--timing fast`, several cores, and a backup that clients don't hear. |
| `warm` | Has a spare and a keeper, and each fault waits until that is warm. One fault kills the primary and then its successor, 2 s later or as soon afterwards as the pair is protected. That leaves the state on the former spare alone. |
| `combined` | Has all of those at once. |
| `cores-lasting`, `cores-brief`, `cores-planned`, `cores-periodic` | Give three cores the other faults, and the death and the stop of one core. |
| `joining` | Strikes a machine while it resyncs. |
| `power` | Cuts the power of every machine and of etcd: at random, in a failover, while alone, in a join, in a recovery, and with one replica's disk wiped, full, or put back to an older copy. The service must serve within 15 s of the power's return, and be protected within 30. Clients keep their connections. |
| `log` | The same with [the input log](../docs/storage.md#the-input-log). |
| `deaths` | Has a warm spare. It makes one machine sick in each of 29 ways, for up to 4 s, and then kills that machine. No machine may release a byte alone, and the death of a sound machine may stall clients for 400 ms at most. |
| `deaths-cold`, `deaths-keeper` | The same with a cold spare, and with a keeper. For each of these the last lines give the bytes released alone, and the longest stall. |

### The long trials

These run only when named.

| name | does |
|---|---|
| `power-all` | 315 power cuts, shared among seven labs: plain, 2 ms apart with slower disks, with a spare, with compactions, on three cores, with a tenth of the answers different, and in periodic mode. |
| `syncs-all` | 312 power cuts in both modes of storage. Most follow failed syncs, or a restart that keeps the page cache, or both. |
| `log-all` | 1,000 power cuts with the input log. |
| `names-all` | Takes [the four gateways that find their issuer by name](../docs/names.md) through the lab's 23 single faults, at `--inject all`, and moves the issuer after each. |
| `go-all` | Takes [Debian's etcd and NATS](../docs/guests.md#go) through the same faults, and checks that their writes are numbered with no gap or repeat. |

### Beside the main load

These run only when named too, and each needs 16 cores and 20 GiB. The main load's every answer is checked as well.

| name | has |
|---|---|
| `main-lasting` | single faults |
| `main-planned` | switchovers, SIGTERM, and faults that race with switchovers |
| `main-outage` | everything cut between two kills |
| `main-churn`, `main-page-hashes` | 500 MiB/s of local churn, and of shared |
| `main-paced` | paced frames, over a link of 1.4 ms and 2000 Mbit/s |
| `main-tight` | single faults, with 2 ms between the machines and 200,000 packets/s each. The lab's queue reorders a few frames, so a frame's IP ID shows whether its ACK is merely late |
| `main-ailing` | that network, with either guest slow, the backup cut off from clients, or the primary deaf, for 4 s |
| `main-lingering` | that network, with either machine cut off from clients for 12 s, so that it rejoins like that |
| `main-hearing`, `main-fast`, `main-cores`, `main-mute`, `main-combined`, `main-joining` | the same as the usual trials of those names |
| `main-warm` | the same as `warm`. The resync after its two kills is cold, so it gets 17 s more, which 4 GiB take on its link |
| `main-power` | three power cuts at random, with the cards filled |
| `main-deaths`, `main-deaths-in-memory` | 101 deaths, with storage and without. With `-cold` or `-keeper` after the name, beside that third seat |
| `main-deaths-fast` | ten kills with `--both-hear --timing fast`, each of which may stall clients for 100 ms |
