# Bug 102: many downloads at full speed part a healthy pair

Found by: a tester of this round.

**How it showed.** With no fault, 100 downloads at about 400 MB/s in all changed the epoch within 6 s: in 6 of 7 runs at `adefc5d`, and 3 of 7 at `6b8b72c`. The host was busy.
No connection broke, and no stall passed 0.5 s. But the state then has one copy until the other machine has rejoined. The logs said that the main loop had run for up to 185 ms in one round.

**One cause.** Input in flight was bounded, but not the output that it draws, and an ACK draws up to a thousand times its size. The backup is the slower stage, since it compares and sends.
So all the downloads' windows, 25 MB, came to lie in the primary's queue for the link. That queue is one piece of memory, and was copied whole each time that it grew.
A profile of such a stretch had 160 ms in the kernel, clearing fresh huge pages: in a virtual machine one took up to 28 ms. A queue that long also looks like a backup that can't keep up.

**What was mended.** [`Batcher`](../src/protocol/replica/batcher.h) counts the output of the batches that the backup has yet to finish, and input waits at 4 MiB of it.
The guest is given only as much input at a time as would draw half of that, going by its last batch. The windows then wait as unread ACKs, which are small.

**Cost.** In lockstep, a pair sends at most 4 MiB in each round trip of its link: 400 MB/s if that takes 10 ms. On neighbours the downloads were as fast as before, 369 MB/s against 373.

**Open.** That ended the primary's long rounds, but the backup is still dropped in two ways.

- `ManyDownloads`, whose guest is the authorizer, lost its backup twice in one run on a quiet machine, as one that could not keep up. On a busy one it showed in 2 of 3 runs, and in 3 of 3 before the bound.
  The backup then said that it kept standing still, so its own long rounds were probably taken for a stutter. Its comparator holds all that has yet to leave, 17 MB in another run,
  and that is fresh memory too. This was not profiled.
- With 300 or 1,000 downloads the guest's send buffers alone are 75 or 250 MiB, all rewritten each second. The first checkpoint then takes too long, as in [bug 7](bug-07-false-alarms-cost-the-backup-again-and-again.md). One such run stalled clients for 2.6 s, with no fault.

**Tests.** `NodeTest.InputWaitsWhileMuchOutputIsOnItsWayToTheBackup` in [node_test.cc](../src/protocol/replica/node_test.cc) holds the bound. `ManyDownloads` in [test_overload.py](../tests/system/test_overload.py) is expected to fail.
