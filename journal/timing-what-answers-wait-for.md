# Timing what answers wait for

**Problem.** Outside testing gave both disks a sync of 40 ms. Clients waited about 100 ms, and `output_hold_seconds` said 5. So `AbreastOutputHeld`, whose runbook names the disks, could not fire for them (bug 1207).

**Cause.** The hold time was older than storage. It ended when the backup had compared an answer, or when a lone primary's comparator released it. Storage put its gate *behind* the comparator, and so behind the clock.

## Options

| option | verdict |
|---|---|
| Time each segment in the gate | It sees only the disks. In a pair the gate that matters is the backup's, while the status and the page are the primary's. |
| Have the backup time everything, and report histograms | It knows when an answer really leaves, but not when the request arrived. And it changes the link. |
| **Follow each batch on the primary** | Chosen. The primary already hears of every step: the guest's end of a batch, `Progress`, `Confirm` and `Saved`. No message changes, and the protocol reads nothing back. |

An answer costs one addition. A batch with answers passes through two or three queues, and is then counted in 16 histograms with the number of its answers as the weight.
It replaces the comparator's own timing, which took 16 bytes in each connection's slot.

**Stages that add up.** The twin runs while the checkpoint is taken, and the primary's disk syncs while the checkpoint crosses the link. If each were timed from the answer, a slow twin would raise all three figures, and name no culprit.
So a stage is charged only with the time by which it outlasts those before it.

## What needed care

- **`Progress` comes only once a millisecond.** That would have added half a millisecond to the twin's median, whose true value is a tenth of that. The last answer that a report covers was compared just before it was sent, so the earlier ones are taken to have had the same lag, but to have been compared no more than 1 ms ago.
- **A differing answer waits for a checkpoint, though its batch has been compared.** The report says how many differ. So many are split off, and wait for the next `Confirm`.
- **A disk that hangs lets no answer finish,** so the figures would have stayed as good as they last were. Once an answer has waited for 2 s, they are those of the answers that still wait.
- **The queue would then grow with every batch.** Beyond 4,096, a batch is timed only each 64th of the longest wait, and stands for those that were not.
- **Buckets that double are too coarse for a status:** 1.1 ms and 1.9 look alike. The status uses the load generator's histogram, at 16 buckets to a doubling. Prometheus keeps the coarse ones.

## Checked against clients

| | the clients' own figure | the primary's |
|---|---|---|
| syncs of 40 ms, the mean | 109 ms | 107 (`output_hold_seconds`) |
| 2,000 requests/s on a crowded host, p50 and p99 | 3.57 and 11.9 | 3.54 and 13.6 (`total`) |

At the main load's full size, [the total's median](where-the-main-loads-time-goes.md#each-stage-beside-its-limit) was within 0.01 ms of the clients' without storage, and 2 to 11% under it with storage, in calm runs. The senders' own queue is not timed.

## What it costs

Nothing that three runs can show. These are `./run bench main --mode solo --seconds 10`, in turn, on 32 calm cores. `solo` has the shortest waits, so a cost would show most there.

| | p50, ms | p99, ms | the loop is busy for |
|---|---|---|---|
| before, `b6c6d870` | 0.042, 0.045, 0.042 | 0.162, 0.155, 0.150 | 50, 53 and 49% |
| after, `11bd0ecc` | 0.046, 0.045, 0.041 | 0.170, 0.158, 0.138 | 52, 52 and 50% |

## Left out

With the input log, the backup doesn't say how far its own log is synced, so `disks` has only the primary's. `Saved` needs one more field for that, and so the link a new version.

## What the figures leave out

- The primary times all this, so a wait for the backup includes the link's way back. Clients don't wait for that.
- A request is timed from the last batch of input before its answer. If the server answers later, by a timer or after a call of its own, that time is left out.
- So are a full network, which is `congested`, and answers that wait behind a differing one on their connection.
- With `storage.mode = "log"`, `disks` has only the primary's disk.
