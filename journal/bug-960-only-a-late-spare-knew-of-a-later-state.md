# Bug 960: an old disk served, though a spare that was only late had a later state

Found by: outside testing.

**How it showed.** The primary died, and its backup's disk failed at the same moment. The backup paired with the spare, and answered on that machine's disk alone. Then the power failed, etcd was wiped, and the spare came back late.
A plain `abreast restore-record` served the state from before the takeover: a client had been told 84, and the next got 25. With etcd put back to a snapshot, the same needed no operator.
A full file system on the backup did as well as a failed disk, since the store has room of its own and the kept record has not.

**Cause.** The backup's kept record and its store were taken for proof that it had not gone on. But a replica can go on without writing either, and no record that those two machines had kept names the spare.

| option | |
|---|---|
| Hold answers until the survivor has kept the new record | Not built. A survivor with a dead disk would never answer, beside a spare with a sound one. |
| Always await a spare that ran lately | Not built. Each power cut that broke the spare would take a revival, which is [bug 812](bug-812-a-silent-spare-and-a-struck-disk-kept-the-service-down.md) again. |
| **Await it where etcd is seen to have forgotten something** | Chosen. |

**Fix.** A replica's kept record now says whether the pair had a warm spare. If so, `restore-record` refuses until a machine that the record doesn't name shows that it has kept that record too. It also refuses if a checkpoint is of a later epoch than any record.
Each notice of a disk's position now has the time of day. If the disk was written for over three touches after etcd's last notice, a recovery waits for each spare that ran lately.

**Cost.** With a silent spare, a wiped etcd takes `--revive`. So does a power cut that began with an outage of etcd. The kept record is written once more whenever a spare warms or goes.

**What is left** is way 3 of [bug 83](bug-83-nothing-is-left-to-tell-of-a-newer-state.md). A snapshot from the last 0.75 s before the disks' last checkpoint looks just like a power cut at that moment which broke the spare, and from that the service must return.
Nor does a wipe's restoration await a spare that was cold, or a second spare if one has answered.

**Tests.** Two in [test_late_disks.py](../tests/system/test_late_disks.py), which both failed before, and `NorWhileTheSpareIsThatThePairHad`. The simulator has no check of it: its kept records never fail to be written.
