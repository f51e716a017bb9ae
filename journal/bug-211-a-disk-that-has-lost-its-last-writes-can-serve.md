# Bug 211: a disk that has lost its last writes can serve

Found by: an independent check of the promises.

**How it shows.** Every machine loses power. One replica's disk has lost synced writes, or is put back to a copy, and the other's machine is over 4 s late. The first disk serves, and confirmed answers are lost.
With etcd away since before the copy was made, that was 5,511 answers. With etcd well it is what came after the machine's last write to the record, up to 0.25 s.

**Open, by choice.** Compare two runs. In the first, the power fails at the moment of the copy, and the other machine never comes back. In the second the pair serves on, etcd hears nothing more from this machine, the power fails, and the copy is put back.
The disk and etcd are the same in both. So the machine serves in both or in neither.

| option | |
|---|---|
| Never serve while a disk that counts is silent | It closes the bug for a pair's disks. But a power cut that breaks one machine, which is common, then needs an operator, to guard against a disk that loses synced writes, which is rare. |
| Write each checkpoint's position to etcd before its answers leave | Not built. Every answer would wait for etcd, and a healthy pair would stop without it. |
| Wait only if the disk's last checkpoint is much later than its last write to etcd | Not built. It misses any copy from before an outage of etcd's, or from its first seconds. |
| **Let the operator choose the wait** | `storage.wait_for_other_disk_ms`, from 4 s to a day. It narrows the bug, and doesn't close it under the default. |

A lone replica's disk has no other to wait for, so there etcd's position is the only guard. A lone replica stops without etcd, so that loss is under one lease.

**Tests.** [test_late_disks.py](../tests/system/test_late_disks.py). The one with the default wait is expected to fail.
