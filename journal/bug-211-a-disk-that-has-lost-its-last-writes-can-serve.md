# Bug 211: a disk that has lost its last writes can serve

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

**Fix.** [Recovery](../src/protocol/replica/recovery.h) claims the service only after each other machine that the record names or lists has looked at its own disk, and said what that has. So the late disk is neither overtaken nor overwritten.
A machine with a wiped or damaged disk says that it has nothing, and the service returns by itself. If a machine is gone for good, the status names it, and `abreast restore-record --revive` serves without it.

**Cost.** A power cut that also breaks a replica's machine needs an operator, and the revival resets the connections. `storage.wait_for_other_disk_ms`, which is now off by default, buys that back at the old risk.

**The limit that is left** is a sole disk. Assume that etcd has kept what it confirmed (else see [bug 83](bug-83-nothing-is-left-to-tell-of-a-newer-state.md)). Every listed disk had synced each answer before it left, and the latest listed disk that can serve wins. So an answer is lost only if *no* listed disk can still serve it.
Then a disk serves only if it has at least the position that its machine last wrote to etcd. That leaves two cases:

- One disk was listed, and it lost less than that. A lone replica stops within a lease of its last write to etcd. A pair with one disk struck does not. To stop it 3 s after its last write passed 5,000 simulated runs, but has yet to meet the system tests, and is not in.
- Two were listed, and both failed: one lost less than that, and the other lost the answer too, or can't be served.

For a pair, "less than that" is 0.25 s while etcd answers, and otherwise as long as etcd's outage. Neither case can be closed while answers don't wait for etcd.
Take the run in which the power failed at the moment of the copy, and the other disk, if there is one, was wiped. The listed disks and etcd are the same as in the faulty run, and P7 demands that the service returns by itself.
A spare's store may differ between those two runs, and is not consulted: it would shorten the second case during an outage of etcd, which takes three faults and a power cut.

**A notice can go back.** In the script `copy_reaches_last_touch`, a sole disk had synced batch 90, and etcd had heard of 68. The disk was put back to 57, and served. The record's version rose about a second after the primary had died. So, by inference, a write that had been delayed landed last, with an older notice. The window is then longer by that delay.
A write would have to be refused once a later one of its machine's has landed, which takes a further key in each transaction. That was not built. The script's test in [scripted_test.cc](../tests/sim/scripted_test.cc) is expected to fail.

**Tests.** [test_late_disks.py](../tests/system/test_late_disks.py), in which the one for the limit is expected to fail. The simulator's blackout now puts a disk back to any copy that is older than the other disk, where it used to choose only those that etcd exposes, and `sim_catches_late_disk_not_awaited` plants the old wait.
