# Bug 335: a deploy stalls clients for too long

Open. No client should wait over 0.5 s for a deploy. At the main load the longest wait was at first 0.7 to 3.8 s: see [the figures](../a-deploy-changes-the-process-and-not-the-image.md#figures).

The deploy itself took 0.3 to 0.8 s of that. While clients wait, the old build stores each of 40,000 sockets, the runtime writes each out and reads each in, and the new build takes each up.
All of that is fresh memory, which the next checkpoint must carry to the backup and both disks. The rest of the wait is the backlog of 60,000 requests a second.

A lab with 120,000 nearly idle connections showed a deploy of 1.9 s, but took 68 s on a crowded machine. So the marked test hands 240,000 connections over with no host at all, which took 0.8 to 1.0 s in three runs. It covers only the guest's share, and `./run bench deploy` the whole.

## Where the time goes

A build with timers and switches made nine deploys in one run at the main load, with 0.15 s stolen. Times are in ms, and leave out the first deploy, whose memory was cold.

| step of a deploy | time | step of a rollback | time |
|---|---|---|---|
| The old build ends | 15 to 24 | Finding holes in the stored memory | 58 to 76 |
| Its runtime writes the sockets out | 9 to 34 | Copying pages back from the shadow | 32 to 39 |
| Listing the image's pages | 87, now 1 | Protecting the old guest again | 31 to 60 |
| Clearing them, and copying the new build in | 6 to 10 | | |
| The new build takes the sockets up | 84 to 109 | | |
| Copying its memory to the backup | 112 to 131 | | |
| The checkpoint reaches the disks | 32 to 72 | | |

## What was tried

Each figure is of one deploy, so a difference of 100 ms in the longest wait may be chance.

| change | what it gained by itself | taken |
|---|---|---|
| List only the pages outside the stored memory. `SEEK_HOLE` visits every page, so it walked the 4 GiB that the deploy is careful not to copy. | That step fell from 87 ms to 1, and the longest wait from 784 ms to 636. | yes |
| Fill the new build's page tables before the stall. That comes before userfaultfd watches them, when one fault still maps 16 pages. | The longest wait fell from 636 ms to 422. On a crowded machine it gained nothing: 719 and 1,785 ms with it, and 751 and 511 without. | yes |
| In a rollback, wait only until the killed build has left its address space, and not until Linux has freed that. | That step fell from 145 ms to 1, with 2 GiB on a crowded machine. It takes back what full page tables cost a build that hangs. | yes |
| Zero the runtime's huge pages in place, and don't free them. | Nothing: the deploy took 307 ms against 311. | no |
| Cut a checkpoint after 10 ms, even if the copy has not caught up with a backlog. | Nothing beyond chance: a hung build's longest wait was 1,936 ms against 2,022. | no |

Full page tables have two costs. Each machine takes longer to prepare, by 0.4 s for 4 GiB when one thread filled them, so four now do. And a build that exits was noticed after 190 ms instead of 112.
The first version listed the pages to fill with `SEEK_HOLE`, and clients then waited 110 ms, probably because that call locks the image. It now asks for one page in 16. Neither that nor the four threads has been timed at the main load.

## What is left

One run of `./run bench deploy`, with the first four changes and 0.29 s stolen, had no reset, no wrong answer and no byte released alone.

| deploy | until accepted or rolled back | longest wait of a client |
|---|---|---|
| The same authorizer | 291 | 386 |
| Other addresses, libc, runtime and cores | 204 | 358 |
| A build that exits | 531 | 1,253 |
| A build that hangs | 1,212 | 2,192 |
| For comparison, the kill that followed | | 638 |

So that run's deploys met the bound, but it failed for the hung build. And with the same changes the timed run had waits of 540 ms, and 722 at its first deploy. The bug stays open.

A client waits for the stall and then for much of the backlog, which drains at about 150,000 requests a second. The largest steps left are the copy to the backup and the taking up of sockets, which could overlap.

## A second trace

One run at the main load with `--fill`, and 2.8 s stolen, made 13 deploys. Its build had timers and switches, and is kept as `a6ebb821`. Times are in ms, and each figure is of one deploy.
The load's verdict was a failure, which any wait over 2 s causes. The run did not print its counts of wrong answers and resets. A run of six such deploys at 10,000 requests a second had none.

| change | what it gained by itself | taken |
|---|---|---|
| In a rollback, find holes in the stored memory by `mincore`. | That step took 9 to 29. With the walk by `SEEK_HOLE` added, it took 62 to 88. | yes |
| Zero the runtime's huge pages in place. This time it was for a rollback, after which the old build had only small pages. | Copying back took 16 to 38, against 32 to 48. A deploy gained nothing beyond chance, as before. | yes |
| Rest for at most 5 ms between checkpoints, and not 50. | Nothing: a hung build's longest wait was 2,020. | no |
| Let frames leave four times as fast. | A hung build's longest wait was **1,481**. A sound deploy's was 514, with the shorter rest too. | no |

| deploy | until accepted or rolled back: before, and now | longest wait: before, and now |
|---|---|---|
| The same authorizer | 451, 311; 388 (the first), 259, 347 | 569, 446; 542 (the first), 477, 453 |
| A build that exits | 446; 408 | 748; 694 |
| A build that hangs | 1,202, 1,280; 1,135 | 2,057, 2,286; 1,990 |

So the bounds are met narrowly or missed narrowly, and the bug stays open.

The guess that a backlog waits for the guest was wrong. After a hung build the queue of input was empty within 0.2 s, and the answers then waited for [the pace](../pacing-a-release.md), which is 100,000 frames a second against a load of 60,000.
That pace keeps a tight network from overflowing, and a faster one was not tried on such a network. So it was left alone. A pace that rises while the network shows no queue is the next thing to try.
The largest step of a rollback is now protecting the old guest again, at about 105 ms. It could be done while the new build is on trial.

## Why a hung build cost over 2 s

The main load was scaled to a tenth: 4,000 connections, 6,000 requests a second, and `service.max_frames_per_s = 10000`, with the default storage on three crowded cores. The build never became ready. Times are in ms, and no run had a wrong answer or a reset.

| | until rolled back | longest wait of a client |
|---|---|---|
| As it was | 1,089 to 1,096 | 1,664, 1,727, 1,606, 1,510, 1,528 |
| With no ceiling on the pace | 1,073, 1,095 | 1,188, 1,182 |
| With ACKs that don't wait for [a fresh timestamp](../a-timer-that-remembers.md) | 1,091 to 1,110 | 1,394, 1,383, 1,455 |

So half of the main load's 2 s is the time that the build is allowed, and nearly all that follows the rollback is the pace. A client whose timer has run out needs three frames, and each waits behind one for every other such client: the answer, then the ACK, and then the answer to what it could not send before that ACK.

**The cause** is that the default allowance was 1 s whatever was piling up behind it. **The fix:** without `--timeout`, the trial ends once its own time and three frames for each waiting packet come to 1.2 s, though never before 0.5 s. That covers a build that sleeps, spins or is merely slow. Small services keep their whole second, and `--timeout` means what it did.

| the same model | until rolled back | longest wait |
|---|---|---|
| A first version, with 1.4 s for the two | 894 to 921 | 1,243 to 1,404, in six deploys |
| With 1.2 s: a build that sleeps | 787, 675, 777 | 1,240, 1,047, 1,120 |
| One that spins | 781, 768, 786 | 1,266, 1,093, 1,185 |
| A sound one, until accepted | 97, 83, 102 | 115, 112, 179 |

The model's rollback is 50 to 200 ms shorter than the main load's, and its drain about 0.3 s. At the main load a client has waited for 1.7 to 1.8 times a hung deploy's own stall, so 0.8 to 0.95 s should give 1.4 to 1.7. That is arithmetic: `./run bench deploy` measures it.

**Cost.** With over 7,000 clients waiting, a sound build that needs between 0.5 and 1 s can be rolled back, and the command then names `--timeout`.

**Not chosen, and not tried.** A faster pace, for the reason above. ACKs without the wait, which would leave clients' timers long for the next fault. And serving the oldest client's three frames first: with storage the backlog lies in the gate that waits for the disks, whose order is what keeps a connection's bytes in theirs.

**Test.** `test_by_default_a_build_that_hangs_gets_less_time_if_the_backlog_will_be_slow`, in [test_deploy.py](../../tests/system/test_deploy.py). The bug stays open for its bound of 0.5 s.

## At the main load

**The arithmetic was wrong, and the bound of 2 s is still missed.** In four runs of `./run bench deploy` on `2f9cb119`, on a calm host, the longest waits were 2,184, 2,272, 2,514 and 2,544 ms. Nothing was reset, lost or released alone.
In the last, the hung build's trial did end after 613 ms, but clients were held for 1,342. A build that exits at once held them for 1,177, where an earlier build had taken 592. So the rollback itself takes about 0.7 s there, which the model of a tenth of the load did not show. Which fix slowed it is not traced.
The shorter trial stays, since it takes 0.4 s off the time for which a hung build holds clients. No run compared it with the whole second on the same code.

The test of what is still open is in [tests/guest/succession_test.cc](../../tests/guest/succession_test.cc).
