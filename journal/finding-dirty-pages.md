# Hearing of each write, instead of looking for it

**Problem.** The [baseline](baseline.md) had a p99 of 40 to 48 ms at the main load. There are 60 mismatches a
second, and all output waits during each checkpoint, so p99 is about the length of that wait. To get under
1 ms, nothing in it may take time in proportion to the guest's size, or to the time since the last one.

**What the parts cost.** A throwaway program, on a 4 GiB memfd in a Xeon virtual machine:

| | |
|---|---|
| first write to a protected page | 1.0 µs |
| the same, with each fault's address recorded by a performance event | 1.2 µs |
| a process protects one of its own pages (`UFFDIO_WRITEPROTECT`) | 1.2 µs |
| the same by `PAGEMAP_SCAN` | 1.9 µs |
| another thread protects it while the writer is on a CPU | 24 µs, and the writer loses 15 µs |
| scan 4 GiB, without and with protecting | 1.8 ms, 2.0 ms |
| protect all 4 GiB with one `UFFDIO_WRITEPROTECT` | 86 to 113 ms |
| compare a cold page with its shadow | 0.9 µs |

A scan alone is over the goal, and protecting from outside is hopeless while the guest runs. My guess that one
call over the whole range would be quick, having one TLB flush, was wrong by a factor of fifty.

**Options.**

1. *Scan from outside* (the baseline; still there as `tracking = "scan"`, for want of `CAP_PERFMON`).
2. *Log faults, and let the guest protect its own pages* (`4691b44`). The kernel writes each fault's address into
   a ring. `abreast` reads it every 0.4 ms, asks the guest to protect those pages in its idle moments, and copies
   them once it has. Pages that come straight back, like the stack, are left open for 25 ms and compared in every
   pause. The pause then covers only what is open.
3. *As 2, and the runtime reports its own writes to connections and segments* (`ce82305`), which are never protected.

With 2, a profile on a busy machine showed the guest 90% busy at the main load: 2.2 faults a request, and a third
of its time in the kernel. Its median pause covered 187 pages, most of them always open. More than half of those
faults are the runtime's own, and it knows what it touches. The price of 3 is a rule that the compiler can't
enforce (`src/guest/core/noted.h`), so tests compare whole images under many kinds of traffic.

| main load, three runs each, alternating, idle EPYC | p50 ms | p99 ms | p99.9 ms |
|---|---|---|---|
| 1, `4f49704` | 12.5, 10.1, 11.3 | 46.7, 40.4, 47.7 | 85, 63, 75 |
| 3, `ce82305` | 0.11, 0.10, 0.13 | 0.61, 0.46, 0.80 | 2.1, 0.9, 1.7 |

With 3 the guest pauses for 0.09 to 0.14 ms, and the backup confirms 0.28 to 0.41 ms after the cut.

**Two traps.** The event that counts all faults fires *before* the kernel handles one, so a page protected on
hearing of it can be unprotected again by that same fault and never be heard of. The minor and major fault events
fire afterwards. And the runtime's self-reported memory must be a fixed range: had it been chosen page by page, a
restored backup would have had pages left open that its new image thought were ordinary.

If the ring overflows, one scan makes up for it.

## Shortening the wait further

A trace of each step showed that the backup was what everyone waited for. Just before a cut the primary
compared all its open pages once, to warm the cache, and the backup did likewise. That backfired: at the cut
the backup was still busy with this burst, and began its real work 0.1 ms late.

Now both sides close even their busy pages first, so that only those that are really busy are open at the cut,
and the primary cuts only when the backup says that it has caught up, or after 0.8 ms. Only the connections that
differ wait for any of that.

| main load, alternating, EPYC | p99 ms | cut to confirmation, ms |
|---|---|---|
| warming, `b86b4c4` | 1.97 (the host was contended), 0.56, 0.50 | 0.56, 0.31, 0.29 |
| closing and catching up, `5b3f2c9` | 0.29, 0.38, 0.39 | 0.15, 0.17, 0.16 |

Also tried: looking at the runtime's own pages only every 3 ms, to leave them in the guest's cache. One run each
gave a p99 of 0.32 against 0.41 ms, which is within the noise, for a quarter of a core more on each machine. It
did not raise the highest rate, and was not kept.
