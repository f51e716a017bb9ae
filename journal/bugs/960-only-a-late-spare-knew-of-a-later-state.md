# Bug 960: an old disk served, though a spare that was only late had a later state

**Closed by [seats](../three-seats.md#the-bugs-that-this-closes).** What follows is of the design before them.

Found by: outside testing.

**How it showed.** The primary died, and its backup's disk failed at the same moment. The backup paired with the spare, and answered on that machine's disk alone. Then the power failed, etcd was wiped, and the spare came back late.
A plain `abreast restore-record` served the state from before the takeover: a client had been told 84, and the next got 25. With etcd put back to a snapshot, the same needed no operator.
A full file system on the backup did as well as a failed disk, since the store has room of its own and the kept record has not.

**Cause.** The backup's kept record and its store were taken for proof that it had not gone on. But a replica can go on without writing either, and no record that those two machines had kept names the spare.

| option | |
|---|---|
| Hold answers until the survivor has kept the new record | Not built. A survivor with a dead disk would never answer, beside a spare with a sound one. |
| Always await a spare that ran lately | Not built. Each power cut that broke the spare would take a revival, which is [bug 812](812-a-silent-spare-and-a-struck-disk-kept-the-service-down.md) again. |
| **Await it where etcd is seen to have forgotten something** | Chosen. |

**Fix.** A replica's kept record now says whether the pair had a warm spare. If so, `restore-record` refuses until a machine that the record doesn't name shows that it has kept that record too. It also refuses if a checkpoint is of a later epoch than any record.
Each notice of a disk's position now has the time of day. If the disk was written for over three touches after etcd's last notice, a recovery waits for each spare that ran lately.

**Cost.** With a silent spare, a wiped etcd takes `--revive`. So does a power cut that began with an outage of etcd. The kept record is written once more whenever a spare warms or goes.

**What is left** is way 3 of [bug 83](83-nothing-is-left-to-tell-of-a-newer-state.md). A snapshot from the last 0.75 s before the disks' last checkpoint looks just like a power cut at that moment which broke the spare, and from that the service must return.
Nor does a wipe's restoration await a spare that was cold, or a second spare if one has answered.

**Tests.** Two in [test_late_disks.py](../../tests/system/test_late_disks.py), which both failed before, and `NorWhileTheSpareIsThatThePairHad`. The simulator has no check of it: its kept records never fail to be written.

Two gaps in this fix were closed later: bugs [1100](1100-etcd-had-forgotten-the-spare-too.md) and [1102](1102-a-spare-with-an-empty-disk-vouched.md).

## Two failed tries at what is left

`test_the_spare_is_awaited_however_late_etcds_snapshot_was_taken` and `test_and_by_a_restoration_though_it_was_cold` show it, and are expected to fail. In both, the backup's disk hangs as the primary dies. Each try was built, and run once beside the unchanged programs.

| | unchanged | always await a spare that ran lately | answer only once the new record is kept |
|---|---|---|---|
| the first test | an old state serves | it waits | nothing to lose, since no answer left |
| the second | an old state is restored | **an old state is restored** | likewise |
| a plain power cut, and the spare stays off | the service returns | **it stays down** | not run |
| the primary dies as the backup's disk hangs | an answer after 0.75 s | not run | **none in 30 s** |
| the primary dies, and the backup can't write the folder of its kept record, though the status says `protected` | an answer after 0.26 s | not run | **none in 30 s** |

The first try makes each power cut depend on a machine that holds nothing, and still misses a spare that nobody has recorded. No wait can cover that one: it may first start after the last write to either replica's disk and after the snapshot.
So only the survivor's silence closes the bug, and that is the second try. A survivor that can't write its disk then never answers, though it has the only living state and a sound spare beside it. In the last row that breaks P3. Neither was kept.
