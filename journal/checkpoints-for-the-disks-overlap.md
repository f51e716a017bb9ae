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

**So the gain is small, and the target is still missed more than fourfold.** The wait for the last checkpoint was not the main cost, as we had guessed.

## Where the time goes

The branch `store-trace` times each stage from the cut, under the same load. It can also lift the `Pacer`, and overwrite its segments in place, so that a sync commits no file system's journal.
That is only an experiment: it fills 2 GiB with zeros before it starts, and was never given a power cut. The runs alternated, with the pace lifted, and the host stole no time.

| ms, the range of three runs | appended: p50 | p99 | overwritten: p50 | p99 |
|---|---|---|---|---|
| between two cuts | 1.6–2.4 | 4.4–5.7 | 1.4–1.8 | 3.5–4.3 |
| one sync | 2.2–2.4 | 4.8–4.9 | 0.9–1.1 | 1.9–2.3 |
| from the cut until the primary's guest runs again | 0.6–0.9 | 1.8–2.4 | 0.4–0.7 | 1.4–1.7 |
| until the backup has the checkpoint | 2.1–2.5 | 3.7–5.0 | 1.8–2.2 | 3.5–3.8 |
| until its store takes that up, after the sync before | 4.4–4.6 | 8.2–10.7 | 2.4–3.0 | 5.2–6.3 |
| until the gate opens | 8.0–8.5 | 14.3–19.8 | 3.8–4.5 | 8.3–9.1 |
| **what clients saw** | **9.6–10.0** | **17.3–20.3** | **5.2–6.0** | **10.6–11.9** |

**The syncs are the main cost, and overwriting nearly halves the wait.** We had suspected the `Pacer`, since the gate lets a whole sync's output go at once. One run with it gave 10.3 and 20.2, so it costs little.
A first trace misled us there: its window seems to have fallen after the load. With so little to write, an appended sync still took 1.44 ms, and the gate opened after 4.25 ms, or 7.67 at p99.

**So on the lab's disks pipelining alone gives a p99 of about 20 ms, and about 8 even with next to no load.** With overwriting it gives 11. A pause of 0.1 ms and a third of the bytes might bring that to 6 or 7, which is an estimate. The target probably needs the log of inputs.

## What to do next

The last two [have since been done](a-store-overwrites-its-files.md).

1. Shorten the capture, which compares about 250 pages and takes a third of the guest's time.
2. Overwrite for real, by reusing removed segments. To fill new ones with zeros under load would probably put the journal's commits back into the tail. `abreast save` holds removed segments open, and would need a lock.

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

**The pair was still not protected when that run was ended.** The resync stayed in its first pass for 50 s, beside 7,951 saves. That was [bug 315](bugs/315-saves-shrank-a-resyncs-window.md).
