# Bug 102: many downloads at full speed part a healthy pair

Found by: a tester of this round.

**How it showed.** With no fault, 100 downloads at about 400 MB/s in all changed the epoch within 6 s: in 6 of 7 runs at `adefc5d`, and 3 of 7 at `6b8b72c`. The host was busy.
No connection broke, and no stall passed 0.5 s. But the state then has one copy until the other machine has rejoined. The logs said that the main loop had run for up to 185 ms in one round.

**One cause.** Input in flight was bounded, but not the output that it draws, and an ACK draws up to a thousand times its size. The backup is the slower stage, since it compares and sends.
So all the downloads' windows, 25 MB, came to lie in the primary's queue for the link. That queue is one piece of memory, and was copied whole each time that it grew.
A profile of such a stretch had 160 ms in the kernel, clearing fresh huge pages: in a virtual machine one took up to 28 ms. A queue that long also looks like a backup that can't keep up.

**What was mended.** [`Batcher`](../../src/protocol/datapath/batcher.h) counts the output of the batches that the backup has yet to finish, and input waits at 4 MiB of it.
The guest is given only as much input at a time as would draw half of that, going by its last batch. The windows then wait as unread ACKs, which are small.

**Cost.** In lockstep, a pair sends at most 4 MiB in each round trip of its link: 400 MB/s if that takes 10 ms. On neighbours the downloads were as fast as before, 369 MB/s against 373.

**Another cause.** The backup was still dropped, as one that could not keep up. Printing each verdict showed that it was for a stutter, once clients waited 120 ms. But the backup was only 0 to 65 ms behind:
the wait was the downloads' own, at the outlet, and the lone primary then held as much, 14 to 17 MB. Now such a backlog, of 4 MiB or more, counts against a replica's pauses only at the hold limit.
So beside downloads, a machine that really stutters may keep clients waiting for 0.5 s before it goes.

| `ManyDownloads` | runs that lost the backup |
|---|---|
| before that, on 16 cores of its own | 0 of 5 |
| before, on 16 cores that other work had overfilled | 6 of 6 |
| after, on those | 2 of 5 |

**Open.** The backup is still dropped in two ways.

- On such crowded cores. The backup does more than the primary, and so waits longer for a processor, which is a stutter like any other. In one of those two runs the wait had reached the hold limit, and in the other only 3 MiB were held.
- With 300 or 1,000 downloads the guest's send buffers alone are 75 or 250 MiB, all rewritten each second. The first checkpoint then takes too long, as in [bug 7](07-false-alarms-cost-the-backup-again-and-again.md). One such run stalled clients for 2.6 s, with no fault.

**Later.** Downloads are now known by their rate too, which closes the way in which only 3 MiB were held. The second way no longer showed: 100 to 900 downloads, with storage and without, kept the backup in 9 of 9 runs of 6 s, with the whole lab on four crowded cores.
What is left is a backup that stands still for a third of the time more than its primary, while output waits for the hold limit. That is a slow machine, for which P3 holds.

**Tests.** `NodeTest.InputWaitsWhileMuchOutputIsOnItsWayToTheBackup` in [node_test.cc](../../src/protocol/roles/node_test.cc) holds the bound, and `BacklogThatDownloadsMakeAtTheOutletIsNotPutDownToTheBackupsPauses` in [controller_test.cc](../../src/protocol/flow/controller_test.cc) the second fix. `ManyDownloads` in [test_overload.py](../../tests/system/test_overload.py) is expected to fail.
