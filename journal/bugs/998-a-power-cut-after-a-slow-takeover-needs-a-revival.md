# Bug 998: a power cut just after a slow takeover needs a revival

Found by: outside testing, of the fix of bug 1021.

**How it showed.** With etcd 170 to 200 ms away, one replica died, and the power failed 1 s later. The service stayed down and advised `--revive`, in 3 of 3 runs. Before that fix it came back in 2 of 2, and at that light load its stalls were only 0.2 to 0.5 s longer.

**Cause.** To keep the bound of 2 s, a sole disk's first answers no longer wait for a slow etcd. Its notice is marked as outrun meanwhile, and nobody recovers from such a disk without an operator. A reviewer found the same by reading: P7 was weakened for P3.

**One of three must give way.** Say that an answer leaves a sole disk before etcd has heard of it. In one run the power fails just before that answer. In another it fails just after, and the disk loses its last write. The disk and etcd are the same in both.
So either the disk serves in both, and an answer is lost (bug 211), or it serves in neither (this bug), or no such answer leaves (bug 1021).

| option | |
|---|---|
| Let a marked disk serve | Not built. It trades an outage for a loss. |
| Mark only when clients are far behind | Not built. The bug would stay for just the busy services, and the simulator would still have to take the product's word for when its check applies. |
| **Undo the mark** | Chosen. The old bug is a stall of 3.3 s that ends by itself. This one lasted until an operator came, reset every connection, and had the operator serve a disk that nothing vouched for. |

**Fix.** Each answer of a sole disk waits for etcd again, however slow that is. The simulator's check of that has no exception any more, nor has its check that the service returns.

**Cost.** [Bug 1021](1021-a-sole-disk-and-a-slow-etcd-stalled-a-takeover.md) is open again.

**Tests.** `test_but_a_whole_one_does_though_etcd_was_slow_and_the_other_had_only_just_gone` in [test_late_disks.py](../../tests/system/test_late_disks.py), which failed before, `ASoleDisksAnswersWaitForTheirNoticeHoweverSlowTheArbiterIs`, and `sim_catches_slow_arbiter_not_awaited`.
