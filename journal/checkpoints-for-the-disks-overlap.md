# Checkpoints for the disks overlap

**The problem.** With storage, at the main load and 2 ms apart, p99 was 45 to 54 ms, and the target is 5. Each checkpoint waited for the last one's confirmation and sync, and for both guests to protect their pages. The twin stood still until its memory had come.

## Options

| | |
|---|---|
| A second kind of checkpoint, at which only the primary parks | Not built. The backup's disk would get a state that no guard has judged, and each kind would have to wait for the other in the sender. |
| **The same checkpoints, overlapped** | Chosen. Both guests park at every cut, so every guard stays as it is, and the backup can install any of them. |

- The primary begins the next once the last is captured, 1 ms apart. It stops at 32 in flight, or once the oldest is 8 ms late, since more would only queue.
- The twin passes a cut as soon as the `Cut` has come, unless the twins have differed. Its manifest waits in `OwnDisk` for the memory.
- With a sink the sender no longer waits for the guests to protect pages. All output waited for that too.

Group commit was there already, and the backup's gate already opened on its own sync and the primary's `Clearance`.

## What it gains

`./run bench stored --cards 2097152 --seconds 5` on a 32-core VM, alternately. The candidate had tracing, and also [spread its compaction](#compaction), so neither gain is known by itself.

| | p50, ms | p99, ms | bytes written for a request | stolen, s |
|---|---|---|---|---|
| `770e7603` | 18, 13.1, 12.3 | 40.9, 25.4, 24.9 | 2,132, 2,407, 2,408 | 6, 1, 0 |
| overlapped | 14, 10.4, 11.7 | 26.2, 23.2, 22.4 | 2,521, 2,623, 2,574 | 5, 1, 1 |
| the same, with no rest, no wait for a batched protect and fewer hashes (one run) | 16.8 | 32 | 2,729 | 7 |
| overlapped, at 4 GiB, with no compaction (one run) | 8.4 | 28.8 | 1,031 | 1 |

**So the gain is small, and the target is still missed about fivefold.** The wait for the last checkpoint was not the main cost, as we had guessed.

## Where the time goes

The branch `store-trace` times each stage from the cut. Its window of 3 s probably fell after the measured load, since it saw no install and a quarter of the bytes. So these are floors, and not the main load's figures. They are from the run at 4 GiB.

| from the cut until | p50, ms | p99, ms |
|---|---|---|
| the primary's guest runs again | 0.12 | 0.38 |
| the backup has the checkpoint | 1.38 | 1.93 |
| its store takes that up, after the sync before | 2.33 | 3.94 |
| it is synced there | 3.91 | 6.71 |
| the gate opens | 4.25 | 7.67 |

Cuts were 1.15 ms apart. One sync of 24 KiB took 1.44 ms, and 2.28 at p99. A request also waits half a gap for its cut.
**So on the lab's disks pipelining alone can reach a p50 of about 5 ms and a p99 of about 8.5, and not the target.**

## What to try next

1. Trace under the load, and from the gate to the wire. Between 3 and 6 ms of the p50 are unexplained. The first suspect is `Pacer`: the gate lets a whole sync's output go at once, which then leaves at only 1.5 times the load. That is untested.
2. Overwrite the log in place, so that a sync commits no file system's journal. Reuse removed segments for that: to fill new ones with zeros would put those commits back into the tail. `abreast save` holds removed segments open, and would need a lock.

   | 32 KiB and a sync, on a lab's disk on a busy host, one run | p50, ms | p99, ms |
   |---|---|---|
   | appended, as now | 1.25 | 4.97 |
   | appended with `O_DIRECT` | 1.21 | 5.12 |
   | the same after `fallocate` | 1.25 | 2.62 |
   | overwritten | 0.55 | 1.21 |
   | overwritten with `O_DIRECT` | 0.54 | 0.89 |

3. Log words and not lines. The link carries a request in 480 bytes, its input and output included.

## Compaction

A base was written in frames of 256 KiB at 200 MiB/s. Now each commit's frame carries what it owes, and the least pace is 32 MiB/s. That has not been measured by itself.

## Recovery

The loader now reads, decrypts and applies 8 MiB at a time on four threads. It loaded the main load's store in 5.5 s, in one run, where one thread had taken 13.5 in an earlier one. Reading took 1.5 s, decrypting 0.7, applying 1.7 and installing 1.5.

**The pair was still not protected when that run was ended.** The resync stayed in its first pass for 50 s, beside 7,951 saves. The cause is not known. One guess is that `ResyncWindow` measures what it has carried, and so shrinks while saves keep its thread from sending.
