# Bug 211: a disk that has lost its last writes can serve

**What is left of this is [a limit](../a-cold-start-without-the-third-seat.md#what-is-left-is-a-limit).** What follows is of the design before them.

Found by: an independent check of the promises.

**How it showed.** Every machine lost power. One replica's disk had lost synced writes, or was put back to a copy, and the other's machine was over 4 s late. The first disk served, and confirmed answers were lost.
With etcd away since before the copy was made, that was 5,511 answers. With etcd well it was what came after the machine's last write to the record, up to 0.25 s.

**Cause.** A disk can't tell a machine that is late from one that is gone. Compare two runs. In the first, the power fails at the moment of the copy, and the other machine never comes back. In the second the pair serves on, etcd hears nothing more from this machine, the power fails, and the copy is put back.
The disk and etcd are the same in both, so the machine serves in both or in neither. We had assumed that it must serve in the first. No promise says so: P3 is about one failure, and P7 is kept by a disk that waits. P6 forbids serving in the second.

| option | |
|---|---|
| **Never serve while a machine of the record is silent** | Chosen. It needs no clock, and an outage of etcd doesn't widen it. |
| Let the operator choose the wait | Tried first, with a default of 4 s. That left the bug under the default. |
| Write each checkpoint's position to etcd, or to the spare, before its answers leave | Not built. Every answer would wait for a third sync, and a healthy pair would need that third party. |
| Ask the spare how far its copy had come | Not built. Answers don't wait for the spare, so it would shrink the window and leave one. |
| Wait only if the disk's last checkpoint is much later than its last write to etcd | Not built. It misses any copy from before an outage of etcd's, or from its first seconds. |
| Heed clients' ACKs for bytes that the state lacks | Not built. The client that was told may have closed, and another may be answered first. |

**Fix.** [Recovery](../../src/protocol/roles/recovery.h) claims the service only after each other machine that the record names or lists has looked at its own disk, and said what that has. So the late disk is neither overtaken nor overwritten.
A machine with a wiped or damaged disk says that it has nothing, and the service returns by itself. If a machine is gone for good, the status names it, and `abreast restore-record --revive` serves without it.

**Cost.** A power cut that also breaks a replica's machine needs an operator, and the revival resets the connections. `storage.wait_for_other_disk_ms`, which is now off by default, buys that back at the old risk.

**Tests.** [test_late_disks.py](../../tests/system/test_late_disks.py). The simulator's blackout now puts a disk back to any copy that is older than the other disk, where it used to choose only those that etcd exposes, and `sim_catches_late_disk_not_awaited` plants the old wait.

## A sole disk

**How it showed.** While only one disk counted, that could lose what came after its machine's last write to etcd, and serve all the same. For a lone replica that was up to a lease, and for a pair with one disk struck all of an outage of etcd.

| option | |
|---|---|
| Stop such a pair 3 s after its last write | Tried, and it passed 5,000 simulated runs. It leaves 3 s. |
| **While one disk counts, an answer waits until etcd has that disk's position** | Chosen. It leaves nothing, needs no clock, and costs a pair with two disks nothing. |

The primary writes as soon as output waits for it, one write at a time. If the disk is its backup's, it posts that one's position, so the link needs no new message.

**A notice could go back.** In the script `copy_reaches_last_touch`, etcd had heard of batch 68, the disk was put back to 57, and it served. A write that had been delayed landed last, with an older notice.
We had thought that this needs a further key. It doesn't: a notice's text now begins with its writer's incarnation and a rising number, and a nested transaction leaves a notice that sorts later.

**Cost.** While one disk counts, each answer takes a write to etcd longer, and etcd gets up to one write for each checkpoint, where it got ten a second. A pair with one disk struck no longer answers while etcd is away, or has lost the record.

**Tests.** Three in [test_late_disks.py](../../tests/system/test_late_disks.py), `AWriteThatLandsLateLeavesTheSideValueOfALaterOne`, that script, and `sim_catches_sole_disk_unnoted`.

## Two disks, in an outage of etcd

A pair answers on while etcd is away. If one disk was then wiped, a copy of the other from any moment of that outage served.

Each checkpoint now says whether its machine had been out of touch with etcd for 1.25 s. Unless etcd has since heard of it, such a checkpoint serves only beside the other disk. We had turned that down since it misses copies from before the outage, but etcd's notice shows those.
To ask the spare would not do. Its store has no commits, so it has no position after a power cut.

**Cost.** A power cut in an outage of etcd that also takes one disk needs `--revive`.

**Test.** `test_at_least_if_the_copy_shows_that_etcd_was_away`.

## What is left

Assume that etcd has kept what it confirmed (else see [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md)). Two disks were listed, and both failed: one went back to within 1.25 s after its machine's last write to etcd, and the other lost the answer too, or can't be served.

That can't be closed while a healthy pair answers without etcd, as rule 9 demands. Take the run in which the power failed at the moment of the copy, and the other disk was wiped.
The listed disks and etcd are the same as in the faulty run, and P7 demands that the service returns by itself. One test in test_late_disks.py is expected to fail for this.

## A failed try: a pair's answers wait for etcd too

A reviewer proposed to hold each answer of a pair until etcd has noted it, and to carry on after 1 s of silence. That was built for the primary's disk, which has all of the cost, and run beside the unchanged programs.
The load was 2,000 requests a second on 200 connections, with the default storage. Each figure is of one run, on three cores that two other labs shared, so only the differences count.

| | unchanged | with the wait |
|---|---|---|
| p50 and p99, in ms | 59 and 114 | 111 and 245 |
| longest stall while etcd is paused, which is one failure | 0.5 s | **2.2 s** |
| longest stall with etcd 200 ms away, and no failure | 0.3 s | **3.2 s** |
| the test that is expected to fail | fails | **still fails** |

It breaks P3, since a busy client needs about five round trips for its backlog, and each then waits for etcd. And the copy that was taken just before etcd fell silent still serves, as the proof above says that it must. It was not kept.
A shorter wait, of perhaps 100 ms, should keep P3. It would close the 0.25 s in which etcd is well, and nothing else, and would put a write to etcd into every answer's latency, also with the input log. That variant is next.

The wait of a sole disk has the same flaw with a slow etcd: [bug 1021](1021-a-sole-disk-and-a-slow-etcd-stalled-a-takeover.md).

## A second try: they wait for at most 100 ms

Each answer of a pair waited until etcd had the position of the primary's disk, or until 100 ms after that disk's sync. The load was as above. The two builds ran in turn, on three cores of a busy machine.
To show the loss, the primary's disk was copied, one answer was given, both machines were frozen and lost power, the copy was put back, and the other disk was wiped.

| | unchanged | with the wait |
|---|---|---|
| the copy serves, with etcd well | 2 of 2 | 0 of 2 |
| the copy serves, with etcd cut off just before | 1 of 1 | **1 of 1** |
| p50 in ms, with etcd well | 86, 25, 19 | 38, 32, 29 |
| p50 in ms, with etcd paused | 17, 14 | **111, 112** |
| p50 in ms, with etcd 200 ms away | 15, 15 | **109, 112** |
| longest stall in s, with etcd paused | 0.05, 0.06 | 0.35, 0.35 |
| longest stall in s, when the primary is killed | 0.47, 0.47 | 0.53, 0.54 |

It keeps P3, and it narrows the bug, but it does not close it. Whenever etcd takes over 100 ms, as in each election, answers leave unnoted, and the copy serves as the proof says that it must.
It was not kept. A whole version needs notices of the backup's disk and of the input log too, and a check in the simulator. Each pair would write to etcd once for each checkpoint, and be seven times slower whenever etcd is away. So the part of the bug in which etcd is well stays by choice, and the rest by the proof.
