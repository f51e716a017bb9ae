# Bug 168: a write that took no fault event escaped tracking

[A later decision](../a-watch-on-the-address-spaces-lock.md) makes the third fix's search rare.

Found by: outside testing, with a program of its own.

**How it showed.** A debugger writes one byte to the primary's server through `/proc/PID/mem`. The server then writes a second byte of that page, and tells a client all of it: `[1, 7, 9]`. After a failover the page is `[1, 0, 0]`.
The server's own write is lost too, although the twin had made it: the checkpoint put the twin's page back to the shadow's.

**Cause.** [The log of writes](../finding-dirty-pages.md) is the kernel's stream of fault events. A fault that `get_user_pages` causes lifts the page's protection, but makes no event. The page then stays writable, and nobody knows.
The runtime makes no such write to tracked memory: it takes `MADV_POPULATE_WRITE` for a hint, and ignores `O_DIRECT`. So the writer is another program, with `CAP_SYS_PTRACE`.

**Options.**

| | |
|---|---|
| Read all page tables in each pause | It leaves no window, but takes 1.7 µs a MiB: 7 ms for 4 GiB, where the whole pause takes 0.12. Kept for guests of up to 64 MiB. |
| Read them in the background | Kept. It finds this bug's writes soon, but no others. |
| Compare memory with the shadow in the background | Kept. It takes 1.1 µs a page, and so is 150 times slower. But it finds any cause: a write to the image's file, or a mistake in the runtime's own notes. |
| Compare the two replicas' hashes | Not built. Twins differ between cuts, and their shadows are equal even where both have missed a write. Each replica's guest against its own shadow is the comparison that matters. |
| Compare the process's count of faults with the log's | Not built. Linux charges such a fault to the writer, and not to the guest. |
| Refuse such writes, by synchronous userfaultfd | Not built. Every first write of the server's would then wait for another thread. |

**First fix.** [`Scrubber`](../../src/io/dirty/scrubber.h) runs both patrols on the image's thread, on both replicas, for a 33rd and a 101st of its time.
Neither can judge what it finds, since the guest runs meanwhile: an open page may have a fault event on its way, and the backup's guest rightly differs from its shadow.
So they only name suspects. Tracking clears a suspect by giving its page. The rest are compared at the next cut, when guest and shadow must be equal, and that makes the count exact.
A page that differs goes into the primary's checkpoint, or is put back on the backup, and counts in `missed_pages_total`. A page that had lost its protection is tracked again, whether it differs or not.

A repair would hide a bug from `checkpoint.verify`, so the tests of whole images now also demand that the count is 0.

**Cost,** measured on a busy machine.

| guest | the page tables are read in | so a lap takes | memory is compared in | so a lap takes |
|---|---|---|---|---|
| 8 MiB | 0.09 to 0.2 ms, which each pause grows by | no time that matters | 2.5 ms | 2 s, the least |
| 548 MiB | 0.9 ms | 30 ms | 0.16 s | 16 s |
| 4 GiB, by proportion | 7 ms | 0.24 s | 1.2 s | 2 minutes |

`./run bench main` without storage, alternating on an idle EPYC with 32 cores, with under 0.2 s stolen in each run:

| | p50 ms | p99 ms | p99.9 ms | cut to confirmation, ms | the primary's cores |
|---|---|---|---|---|---|
| before, `b840a20` | 0.099, 0.107, 0.111 | 0.356, 0.377, 0.422 | 1.43, 1.32, 1.65 | 0.24, 0.25, 0.26 | 2.39, 2.40, 2.40 |
| with the scrubber, `6f1030a` | 0.114, 0.106, 0.116 | 0.465, 0.387, 0.479 | 1.47, 1.43, 1.52 | 0.30, 0.27, 0.32 | 2.43, 2.42, 2.46 |

The aim was to leave p99 alone, and that was missed: it was higher in each of the three pairs, by 0.09 ms between the medians.
The likely cause is that a patrol also runs in the hurried rounds just before a cut, where the backup's review waits for its slice. To keep the patrols out of those rounds has not been tried.

**That was not enough.** A checkpoint of a guest of over 64 MiB lacked such a write if it was cut before the patrol had come by, and a failover in that moment lost the page's changes.
That was one lap of the page tables, or one of the comparison if a batched protect had covered the page first.

**Second fix.** Up to 5 GiB of page tables' worth, nothing depends on time.

- Each cut reads all page tables of every core. It first asks Linux only what is unprotected, which takes a faster path than the patrol did, and then asks of those parts what is mapped.
- A batched protect reports the pages that it has protected, in [`SweptPages`](../../src/guest/control.h). The host takes those that it didn't know of.

A scan after the pause was considered. It would spare the guest, but not the clients, whose answers wait for the checkpoint either way. And a page that it found would have no known contents at the cut, so the protocol would need a way to take a checkpoint back.

**Its cost** is that scan in each pause, which grows with the guest's size and its cores. `tracking_cost` prints it as `cut_us`: 0.47 ms for 1 GiB on one core of a busy machine, where the patrol took 1.7.

For a larger guest that scan [stalled clients](821-every-cut-stalled-a-sparse-guest.md), so such a guest at first kept the patrol, and the window of one lap.

**Third fix.** [`StraySearch`](../../src/io/dirty/stray_search.h) reads every table at each cut, whatever the size, and the patrol of the page tables is gone. A program of its own first timed the ways to read 10,000 tables that have one page each:

| | side by side, ms | 8 MiB apart with a guard page each, as stacks are, ms |
|---|---|---|
| One call for what is unprotected, which gives every hole | 21 | 33 |
| Such a call for each table | 39 | 54 |
| An `lseek` for each hole, besides | 8 | 8 |
| **One call for what is unprotected and mapped** | 14 | 28 |
| One call for what is unprotected, once the holes have been protected too | 12 | 28 |

For a dense GiB the first takes 0.27 ms and the fourth 1.1. So the image is cut into slices of 64 tables. Each is read the first way until that has given four tables' worth of holes, and the rest of it the fourth way.
To protect the holes would gain little, and would cost each new page a second fault. The slices cover all addresses, so no cut has to look for new pages first. Beyond 2,560 tables four threads share them.

No way was found to skip the search while nobody has written. These were judged by reasoning:

| | |
|---|---|
| Watch `/proc/PID/mem` with inotify | It misses `process_vm_writev`, `ptrace`, and any other mount of `/proc`. |
| Compare the machine's count of all faults with that of the faults which make an event | Every `exec` on the machine makes them differ, and they can't be read at one moment. |
| Synchronous userfaultfd | Such a write would fail, but each first write of the server's would wait for another thread, in guests of every size. |

**Its cost,** as the median of 40 answers of an idle Python server with storage, with the whole lab on three cores of a busy machine, in one run each:

| | with the patrol, ms | now, ms |
|---|---|---|
| 10,000 tables with one page each | 20 | 28 |
| 10,000 sleeping threads | 16 | 49 |
| the same on two cores | 14 | 77 |

A write that lifts no protection, as one to the image's file or to the runtime's own noted pages, is found only by the comparison. It hides none of the server's writes.

**Tests.** [test_missed_writes.py](../../tests/system/test_missed_writes.py), and `Scrubbing` in [tracking_test.cc](../../tests/guest/tracking_test.cc).
