# An independent check before 0.2.0

Model-labelled. A model that wrote none of this code listed the promises, recorded what clients sent and got while machines failed, and judged the record.
That was done twice, each time with a new server, client and judge. [The earlier check](#the-earlier-check) is below.

## The last check

It ran on `6b37c082`, after a rehearsal on `6b7ce8b2`. Most of it ran again on the final code, `ec95aae5`, which adds the fix of bug 471.
There was no time to repeat four of the large cases, or the outages with four cores. The labs had 16 of the host's 32 cores, and the simulator filled the others.

### Verdicts

The list comes from [the whole list](promises.md), [the manual's promises](../docs/promises.md), and its pages on storage, mounts and deploys.

| promise | what the judge demands | verdict |
|---|---|---|
| P1, P4: all that a client was told stays true | One chain explains every answer, in an order that real time allows | Held |
| P2: a connection carries what one server would send | Each request has one answer, in order | Held |
| P3: a single failure resets no connection | None ends, not even an idle one | Held, in outages too |
| P3: a single failure stalls no client for over 2 s | The longest wait around each single fault | Held in the final records. **Broken** in the rehearsal, and in the review's cases by bugs 9, 67, 71, 107 and 319 |
| P5: two sides never both answer | No number comes twice. Nothing sent while all are cut off is answered before they heal | Held |
| P6: a machine that comes back catches up | After each fault the status says `protected` with a warm spare, unaided. An old copy of a disk takes nothing back | Held |
| P7: all that clients were told outlasts a power cut | The chain and the connections go on, also with either disk wiped | Held |
| Rule 20: nobody releases alone while two can pair | `released_alone_bytes_total` doesn't grow in a single fault | Held in the records, but **broken** once in the review's cases. After a power cut the first machine often answers alone, as designed |
| Rule 23: a volume is one file system | Each machine's copy of the settlement file equals the clients' record. No read is stale or taken back. Each append that returned is there once, in order | Held |
| Rule 24: a deploy, a signal or a switchover loses nothing | No build or signal is undone, and a build that is rolled back reaches no client or file | Held |
| The monotonic clock never goes back | Each answer has the server's clock | Held |

The records don't cover overload, fleets, upgrades of Abreast, the input log, rollbacks of etcd or security. The project's tests do, and the review's cases some of them.
A record that holds doesn't clear [the known issues](../docs/known-issues.md), which take other faults.

### What clients sent and got

The server keeps a chained ledger over 64 MiB, and hands it over at a deploy. One answer in 200 differs between the twins, and every eighth goes to a settlement file in a volume.
The client sends 4,000 requests a second on 1,000 connections, with uneven keys, and dials twice a second. A program on each machine appends to the volume and reads from it meanwhile.
Each lab has three machines and default settings. The judge caught all seven flaws that were put into a record to try it.

- **Single faults,** in random order: a kill, pause or cut of either machine; a kill or pause of either guest, or of one core; cuts of the link and of the clients; a slow guest or disk; SIGTERM; the loss of etcd. Among them come switchovers, signals, and deploys that succeed, exit, hang or meet a kill.
- **Outages:** power cuts, also twice running, just after a kill, at a deploy, and with a disk wiped or put back; the loss of both replicas; and `cut all`.

| commit | faults | guest's cores | rounds | answers | wrong, lost or reset | longest wait in s |
|---|---|---|---|---|---|---|
| `ec95aae5` | single | 1 | 27 | 426,127 | 0 | 1.1, for a build that hangs |
| `ec95aae5` | single | 4 | 29 | 466,237 | 0 | 1.1, likewise |
| `ec95aae5` | outages | 1 | 12 | 376,270 | 0 | 7.7 |
| `6b37c082` | single | 1 | 31 | 480,745 | 0 | 1.1, likewise |
| `6b37c082` | single | 4 | 35 | 532,648 | 0 | 1.1, likewise |
| `6b37c082` | outages | 1 | 15 | 428,658 | 0 | 7.4 |
| `6b37c082` | outages | 4 | 15 | 432,667 | 0 | 7.1 |
| `6b7ce8b2` | single | 1 | 34 | 530,218 | 0 | 1.1 |
| `6b7ce8b2` | single | 4 | 32 | 562,905 | 0 | **3.2** |
| `6b7ce8b2` | outages | 1 | 13 | 461,019 | 0 | 10.9 |
| `6b7ce8b2` | outages | 4 | 8 | 492,270 | 0 | 27.9 |

The rehearsal shared its 16 cores with nine or more other labs, at a load average of up to 65. There, with four cores, a slow primary stalled clients for 2.1 s, and a kill of the backup's guest for 3.2 s.
In the second, the new backup said that its guest waited for processors, and a needless failover followed. No fix was aimed at either, so the later runs probably hold only because they had room.

### The review's cases

These are 116 outside scripts, each of which once showed a bug. Each ran once with default settings, seven at a time, and the five large ones alone. On `6b37c082`, 106 held. None of the others showed a lost or wrong answer.
On `ec95aae5` the 111 small ones ran again, and the same seven of them failed.

| case | result | why |
|---|---|---|
| `primary-hears-slowly` | 3 of 3 trials stalled for over 2 s | Bug 107 |
| `primary-loses-ip` | 1 of 4 did | Bug 9 |
| `mute-backup-on-tight-network` | A stall of 2.2 s | Bug 67 |
| `slow-tracking` | With no fault, clients gave up after 8 s, while the status said `protected` and gave no advice | Bug 71 |
| `stuttering-primary` | A stall of 5 s or more in the half that rewrites 256 MiB/s | The load is too much for the store, as in bug 319. It fails without the stutter too, and holds without storage, at 0.6 s |
| `recovery-works`, `rollback-silences-pair` | They expect two kills to lose the state, which storage prevents | Both hold with `--storage none` |
| `appended-job-is-hidden`, `deployed-file-is-ignored`, `renamed-spool-repeats-jobs` | Can't run, since they change the machine's files | [Tests with a volume](../tests/system/test_mount.py) replace them |

**On `ec95aae5`, `crowded-primary-goes-alone` failed two runs of three,** with stalls of 3.1, 1.8 and 2.2 s (bug 107). Every answer was right. Emulators and other work filled the other 16 cores.
In the first, the crowded primary dropped its sound backup because "the network is full", and could not pair with the spare. The old backup was summoned, and was **alone for 1.1 s**, since the warm spare took 1.6 s to join.
That breaks rule 20, and is nearest to bug 451. Too few runs were made to tell whether the fix of bug 471 has a part in it.

The rehearsal differed from `6b37c082` in five. `mute-backup-on-tight-network` held, at 1.7 s. `priority-tagged-frames` lacked `ethtool`, and held once it had that. These three failed:

| case | on `6b7ce8b2` | on `6b37c082` |
|---|---|---|
| `crowded-primary-goes-alone` | A stall of 2.4 s (bug 107) | 1.4 s |
| `resync-trickles` | Not protected after 40 s (bug 69) | 10.7 s |
| `periodic-primary-crawls` | A stall of 12.6 s at a load average of 65 ([bug 136](bugs/136-a-stutter-of-both-machines-stalls-the-main-load.md)) | 0.8 s |

### The demo and the package

`./run demo` passed from a clean clone, on a host that already had the build's packages. It shows two kills and a power cut. Of 148,092 answers none was wrong or missing, and clients waited for 0.35 s and 3.5 s at most.

On `ec95aae5` it passed too, with 159,846 answers.

The README's eight blocks of commands ran word for word on four emulated Debian 12 machines, with systemd, Linux 6.12, and the dependencies in apt's cache. On `6b7ce8b2` and `6b37c082` each ended with status 0. The load said `"ok":true` through the kill, and the killed machine came back as the spare.
Emulation is slow, so its stalls of 1.3 s in the rehearsal and 3.2 s afterwards say nothing about P3.

**On `ec95aae5` that load failed,** with 5,417 requests unanswered after 30 s, and none wrong or reset. The emulators shared their cores with other work, at a load average of 50.
Clients waited for 8 s before the kill, and requests to etcd timed out.
One more run had cores of its own. Every answer was right through the kill, up to second 16 of 20. Then the kernel panicked on the emulated machine that has etcd and the load, and no replica, so that run gave no verdict.

At first the guest died as it started, and the kernel logged a "supervisor read access in user mode" at the runtime's `iretq`. That looks like a flaw in QEMU 7.2's emulation of SMAP, and it went with `-cpu max,-smap,-la57`.

## The earlier check

Other work shared the host, at a load average of 10 to 40 on 32 cores. Only the timings of volumes are from a machine that ran nothing else.

### The promises

[The whole list](promises.md) is older. These are the promises that the latest changes could break.

| promise | verdict |
|---|---|
| P1, P2, P4: each client gets what one server would send, and all of it stays true | Held in every record |
| P3: a single failure resets no connection | Held |
| P3: a single failure stalls no client for over 2 s | **Broken** by bugs 9, 70 and 107, which are [known issues](../docs/known-issues.md) |
| P5, P6: two sides never both answer, and no old state serves by itself | Held. The remainder of bug 83 was not tried |
| P7: all that clients were told outlasts a power cut, and either disk that counts is enough | Held |
| A deploy or a signal loses nothing, and a build that is rolled back answers nobody | Held |
| A volume gives Linux's results, and shows only what no failure can take back | Held |
| Load alone never costs a copy | Not checked here. See [bug 305](bugs/305-an-overload-of-several-cores-parts-the-pair.md) |

### The record

The server keeps a chained ledger, so each answer depends on all earlier ones. One answer in 200 differs between the twins. The judge rebuilds the chain from what the clients got, and checks its order against real time. It judges no stalls, since the faults overlap.
The load was light: 11 to 15 connections, and about 300 requests a second.

Two new pieces of code were the targets.

- **The write log ignores the faults of instructions that only load.** So in the first three rows one hot load was the first to touch pages that were fresh, freed, remapped or protected. Stores followed, and the server checked each value that it read.
- **A joiner's disk goes on from its old checkpoint.** So a *resumed* round kills a replica, cuts all power up to three times, waits for protection, cuts power again, and wipes the primary's disk. The joiner's disk alone must then have everything.

| commit | faults | settings | rounds | answers | wrong, or reset |
|---|---|---|---|---|---|
| `0e312b4` | resumed | default, with `verify` | 11 | 34,065 | 0 |
| `0e312b4` | kills, power cuts, switchovers, deploys | two cores, with `verify` | 30 | 36,877 | 0 |
| `0e312b4` | resumed, staggered boots, deploys | the input log | 16 | 50,488 | 0 |
| `0e312b4` | resumed, wiped disks | a spare | 3 | 7,692 | 0 |

The fourth run ended in an outage. A machine booted long before etcd, and `abreast run` exits if it can't reach etcd within 5 s. The package's unit starts it again, but a lab doesn't, so the other disk rightly waited for it.
Two earlier runs are left out, in which the checking server crashed because it ignored a failure of `sbrk`.

### The scripts of earlier bugs

There are 117 outside scripts, each of which once showed a bug. Five need quiet cores, and the other 112 ran on `0e312b4`.

| scripts | result |
|---|---|
| 106 | Held. They include all seven for NATs, thin lines, MTUs and firewalls. |
| 2 | A client stalled for over 2 s, and nothing was lost: a primary's card that is slow on the way in (bug 107), and one that loses IP (bug 9). |
| 3 | Can't run, since their servers change the machine's files, which now gives `EROFS`. [Tests with a volume](../tests/system/test_mount.py) replace them. |
| 1 | Expects a lost state, and so needs `--storage none`. |

On `1dabd27`, 56 ran again and 53 held. Bugs 9 and 107 showed again, and so did bug 70, with a stall of 2.3 s.

### Volumes

The 51 system tests of volumes, mounts and middleboxes passed on `0e312b4`. These timings are of that commit, on 32 cores of an AMD EPYC. The server's ran twice, and the others once.

| seconds | the server, with storage | a mount, without storage | a mount, with storage, but only 16 MiB and 100 names |
|---|---|---|---|
| writing 1 GiB | 8.4, 8.3 | 29.5 | 1.7 |
| reading it | 0.18, 0.17 | 8.7 | 0.95 |
| making 100,000 names | 1.4, 0.95 | 243 | 2.2 |
| listing them | 0.28, 0.23 | 0.21 | 0.12 |
| the main load's p99 in ms: before, while writing, and over the whole run | no load | 0.34, 6.9, 3.4 | 6.8, 9.9, 8.2 |

No epoch changed, whereas the server's own burst [used to cost the backup](a-mount-is-a-tcp-client.md#speed). With storage a mount writes about 10 MiB a second, and makes 45 names.

### Ten more of Debian's servers

The project had tried none of these. Each had a small configuration file, a volume, and a client that speaks its protocol, which the doctor was given too.
Each server that the doctor accepted then went through two kills of the primary, with default storage, on the same connections. No client waited for over 0.25 s.

| server | the doctor's verdict | what the client checked |
|---|---|---|
| Gearman | yes | each queued job comes once, in order |
| rrdcached | yes | each update reaches its file |
| Icecast | yes | a listener's stream has no gap |
| InspIRCd | yes | each message reaches a channel once |
| Prosody | yes | a stored value is read back |
| Privoxy | no, and yes once the peer that it named was in `outbound.allow` | a proxied page |
| Squid | no, since its log daemon is forked. Yes with a `stdio` log and the two settings that it named | a proxied page |
| Apache | no, since it forks. Yes with `-X` | a page |
| H2O | no, since it forks | |
| NATS | no, since it is written in Go | |

No verdict was wrong.

### Tests that were changed

| change | verdict |
|---|---|
| The simulator brings a missing member of etcd back if a recovery asks for it ([bug 325](bugs/325-a-recovery-asks-no-single-member-of-etcd.md)) | As strict about answers. It excuses one wait, which takes a power cut, a silent member and a lost disk at once. |
| The oracle lets a founder win epoch 1 twice | Right. It applies only if nothing was ever released, and no backup or disk was recorded. |
| A standby's link is held in the test of being overtaken | As strict. The assertions are the same, and the old scenario has a test of its own. |
