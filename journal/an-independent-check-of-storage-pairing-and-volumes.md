# An independent check of storage, pairing and volumes

Model-labelled. A model that wrote none of this code listed the promises, recorded what clients sent and got while machines failed, and judged the record.

## What is promised

| | promise | source |
|---|---|---|
| 1 | No answer is lost, repeated or contradicted, and no connection is reset, through a single failure. The stall is at most 2 s. | [promises.md](../docs/promises.md) |
| 2 | All that clients were told outlasts a power cut of every machine, or `abreast stop`. The service returns by itself, with its connections. | [storage.md](../docs/storage.md) |
| 3 | A disk that is old, empty or damaged never serves by itself. A slow one is struck before an answer leaves without it. | the same |
| 4 | With a warm spare, nobody releases alone after one machine's fault. With `when_alone = "pause"`, nobody ever does. | [the pair rule](a-pair-outranks-a-lone-replica.md) |
| 5 | No command destroys a state by mistake, and an older state needs an operator. | [operating.md](../docs/operating.md) |
| 6 | A write through a mount is applied once, and is as safe as an answer. Locks exclude other machines. | [mount.md](../docs/mount.md) |

## How it was checked

The client was written from [the wire protocol](../docs/testing/protocol.md) alone. It held 120 connections, of which 12 were idle and 6 kept dialling. It pipelined and split requests, favoured a few of 5,000 cards, and made 10% of approvals differ between the twins.
The judge rebuilt each card's sequence numbers, balance and digest, checked every inquiry against those, and checked that no answer was older than one that had arrived before its request was sent.
On each machine a program appended numbered lines to one file in a volume, under a lock, and noted each success outside the volume.
Unless said otherwise, labs had the default storage and one spare. The load was light, at up to 2,700 requests a second, and the host was crowded, with a load of 40 to 125 on 32 cores.

## The first pass

At `93bfc5c`, `be4709b` and `e6a658a`. These runs had **no wrong answer, no reset, and no lost or repeated line**.

| faults | scenarios | cuts of all power | answers | lines |
|---|---|---|---|---|
| Power cuts: plain, twice running, in a failover or a join, with a wiped disk, with all disks old; `stop` | 29 | 36 | 264,048 | 1,786 |
| Kills, pauses, cuts, crowding, slow disks, two faults within 0.5 s, faults in a switchover | 36 | 4 | 311,318 | 1,404 |
| Single faults, and the spare lost with a replica, without storage | 33 | 0 | 339,880 | 3,051 |
| Overlapping faults and power cuts, with `when_alone = "pause"` | 28 | 12 | 145,443 | 716 |
| Single and overlapping faults and power cuts, with no spare | 23 | 10 | 126,131 | 826 |
| `save` under load, then `restore` beside the living pair and in a recovery, which were refused | 10 | 10 | 31,890 | 254 |

Nine more runs each ended in one of the findings below, or tried its fix. Their records showed the judge's teeth: it named the repeated numbers and the lost lines.

A single failure of a settled pair stalled no client for over 1.2 s. A lone power cut stalled them for 3.5 to 3.9 s. When cuts came every few seconds, some connections waited for up to 136 s.
That fits the clients' own backoff, but no capture was taken to prove it. With `when_alone = "pause"` no byte was released alone. By default, the machine that comes back from its disk releases alone until another has joined, even if that one is up.

## Findings

| bug | how it showed | at `1deecf8` |
|---|---|---|
| [210](bugs/210-no-disk-could-serve-once-etcd-had-lost-the-record.md) | After a power cut, etcd was rolled back or wiped. Two disks had the whole state, no command could serve it, and the status advised discarding it. | Fixed |
| [211](bugs/211-a-disk-that-has-lost-its-last-writes-can-serve.md) | One disk lost its last 300 KB, or was put back to a copy from an outage of etcd, and the other machines booted late. It served by itself, and confirmed answers and lines were lost, in 3 runs of 3. With the others up in time, nothing was. | **Open** |
| [212](bugs/212-create-started-empty-over-the-disks.md) | After `stop` and a wipe of etcd, a plain `create` asked nothing and started the service empty. | Fixed |
| [213](bugs/213-a-storing-server-stands-still-at-half-a-machine.md) | Found by reading [bug 22](bugs/22-freed-memory-was-never-given-back.md)'s fix, which was tested only without storage. A server that outgrew half of its machine stood still for good. Nothing was lost. | **Open**, but the status now says why |
| [214](bugs/214-checkpoints-for-the-disks-copy-a-hang.md) | A worker hung on the primary alone. Without storage the healthy twin took over, in 3 runs of 3. With it the hang was copied in 3 of 3, while the status said `protected`. | **Open** |
| [215](bugs/215-a-forged-syn-can-end-a-connection-after-a-failure.md) | Found by reading: see below. | **Open** |

So promises 1, 2, 4 and 6 held wherever etcd and the disks kept what they had synced. Promise 3 is broken by bug 211, and promise 5 by that and by bug 83.

## The second pass

At `1deecf8`, after those fixes. The first two rows had no wrong answer, no reset, and no lost or repeated line.

| faults | scenarios | cuts of all power | answers | lines |
|---|---|---|---|---|
| The first pass's kills, pauses, cuts, slow and wiped disks, power cuts and `stop` | 13 | 3 | 111,542 | 380 |
| etcd rolled back or wiped in a power cut, then `restore-record` (5); both servers killed at once (2); plain power cuts (2) | 9 | 7 | 42,279 | 268 |
| `restore-record --revive` with one disk wiped, then a power cut and a disk from before the revival | 1 | 2 | 5,134 | 144 |
| `abreast restart` | 1 | 0 | not judged | 261 |

The last two reset every connection, as they should, and lost no line. In the third row the old disk was refused. A first draft of bug 210's fix would have served it, which was found by reading and mended before it was run.
Bugs 213 and 214 showed again. Bug 211 was not run again.

## Tests that were replaced

Each was judged against the rule that changed. The system tests, the oracle and the audit were read beside their old forms. Of the guest's tests of files and TCP, only the names and the reasons were. These ask for less than before.

| change | verdict |
|---|---|
| A client's RST that dies with the primary is no longer asked for ([bug 160](bugs/160-probes-reset-clients-behind-a-nat.md)) | Right. The question reset living clients, which P3 forbids, and a lost RST is what any network may cause. Links that the server dials are still asked, and still tested. A vanished idle client now keeps its place for ever, as on Linux. |
| For 5 s after a failure, one SYN with the right timestamp replaces a connection ([bug 161](bugs/161-a-kept-syn-was-answered-behind-a-nat.md)) | This weakens the promise that a forged SYN ends no connection. The odds of one in a million hold only for clients that hide their clocks. One whose timestamp is its uptime gives the guess away. Bug 215. |
| The server's changes to the machine's files: about 45 tests gone | Right, since those calls now give `EROFS`, and the checks that remain run in a volume. Bind mounts lost their tests with the feature. |
| Behind a balancer, no takeover after a long election ([bug 109](bugs/109-a-proxy-hid-that-members-were-missing.md)) | Right. It gives up time for an answer, and the marked assertion is now strict. |
| A switchover swaps only after its last install | Right, and stricter. |
| The audit dates back only waits of over 2 s | Right. A shorter wait that began after the outage meets P3 by itself. |
| The simulator's limit of 1 s on held output is off while there is a standby | Right, since the pair rule holds output on purpose, and P3's 2 s still apply. |
| It excuses a gap at every join's first cut with storage | Wider than its reason, which is output that waited for a sync. Bytes are still compared. |
| A standby's parking batch clears the debt of telling its guest of a switchover | Slightly weaker: a claim that follows is not checked for it. |
| A primary that is pairing need not say `congested`, and may be left out on trial once | Acceptable, but a claimant that misjudges a full network is not caught by that check. |

## The two proofs that there is no fix

**[Bug 83](bugs/83-nothing-is-left-to-tell-of-a-newer-state.md).** The two runs are indeed the same to the stale replica, if the spare is out of reach too. But the proof assumes that it must serve by itself in the first run, which has three faults at once.
To wait instead, for the partner's synced record or an operator, costs time and never an answer. So the bug is a choice of availability over safety, and not an impossibility.
Disks have also widened it. With etcd rolled back, a machine that had been dropped before the power cut served its old disk 4 s after it booted, while the others were still off. No living stale replica was needed.

**[Bug 6](bugs/06-a-deadlock-was-copied-over-the-healthy-twin.md).** The proof rests on "the choice can't be put off". That is true of a checkpoint that a miscompare forces, and a third machine doesn't help there, since the first answer that differs ends its claim to serve.
It is not true of a checkpoint for an operator or for the disks. The twins have agreed on every byte, so the healthy one could be left running. Bug 214 is what that costs.

## By reading

The store's order of writes and syncs, the list of disks, the claim after a power cut, the trial after a crash, and the standby's rules showed no further way to lose an answer.

## Not tried

The main load; images of more than about 20 MiB in a power cut, and so long compactions and joins; full or failing disks; a request that crashes the server; several cores; periodic mode; fleets; NATs and thin lines, which were only read; and real disks or machines.
