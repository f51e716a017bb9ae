# A process for each core, and the runtime on one of them

**The problem.** A guest's threads [took turns](threads-that-take-turns.md) on one core, which they shared with the runtime. A server that needs 45 µs for a request
(`--work 32`) needs 2.7 cores for the main load, and so could not carry it at all.

## What was chosen

| question | choice | why, and what was not built |
|---|---|---|
| Threads or processes? | A process for each core, all mapping the image. | Tracking a page costs about 2 µs that way, and 30 to 55 µs with threads of one process. Those are an earlier prototype's figures, and were not measured again. `fork` also gives each core its own `Machine` at the same address, so nothing had to become thread-local. |
| Where does the runtime run? | On core 0 alone. A thread is lent to another core as it leaves the runtime, and comes back to enter it. | The other way is to run it on every core, under one lock. That is just as serial. But every core would dirty the runtime's pages, and would need its real descriptors, mappings and notes. As it is, TCP and the files have not changed. |
| How do all stop at one cut? | No batch is taken after a cut, and a signal brings back any thread that doesn't wait. | A parked guest is then what it was on one core: suspended threads in an image. Sending, restoring and failing over have not changed. |
| How is `mprotect` obeyed? | Core 0 brings every thread back, and each core applies the list before it next runs one. | The scavenger does the same before it looks at a page. Otherwise it could punch out a page of zeros just after a thread had written to it. |
| Whose entropy does a thread draw? | That of the connection which this thread last read. | One choice for the whole guest made each approval code depend on the other threads' timing. |

Safety rests on the comparison alone. Nothing about the order of threads crosses the link.

## What failed

**Waiting for every core at the end of each batch** (`ba02c01`). That keeps the twins' clocks equal, and needs no change to the comparator. But a batch of one request uses one core,
so the primary had to gather input while its guest was busy. A batch then lasts as long as its busiest core's share, and the next is as large as that wait made it. Slightly dearer requests make much longer
batches. On a quiet machine of 32 EPYC cores, with `--threads 6 --work 32 --cores 6`, single runs of 8 s, and `machine.spin_us = 3000`:

| | p50 ms | p99 ms | miscompares a second | checkpoints a second |
|---|---|---|---|---|
| `solo` | 0.47 | 1.2 | | |
| `lockstep` | 10.4 | 60 | 1,280 | 37 |
| the same, for 14 s | 4.7 | 26 | 1,520 | 83 |
| with every card equally busy, and so without races | 3.5 | 13.6 | 59 | 43 |
| at half the load | 0.41 | 5.2 | 160 | 76 |
| `periodic` | 7.7 | 20 | | 141 |
| `lockstep` with the default `spin_us` of 200 | 17.8 | 263, and the backup was dropped | | |

I had expected races to be the trouble. They are frequent: 2.5% of answers. But the bar of 10 ms was missed without them too.

So now core 0 takes later batches while threads are at work, and reports a batch as consumed when the threads that it woke have all waited again. Each report says how far ahead the guest
was, so that the comparator doesn't call the twin's answer missing too soon. The gathering is gone. The price is that twins' threads may read the clock in different batches.

**Yielding while a core is awaited, and timing turns by core 0's own clock.** On a machine with twice as many runnable threads as processors, each call then waited for a whole time slice, and p50 was 0.5 s at 3,000
requests/s. Core 0 now sleeps on a futex, and asks Linux how much time the core has used. That gave 4 ms. But at 20,000 requests/s answers still took 10 s, because every call needs two processes
to be running. So core 0 now takes a thread back if its core hasn't begun it within 20 µs, and runs it itself until that core shows up.

**Letting a core sleep after 200 µs,** as core 0 does. That is the table's last row. Cores now poll for 3 ms.

## Where it stands

With overlapping batches, one run of 10 s gave a p99 of 5.3 ms. [Two more changes](short-stretches-stay-on-core-0.md) followed, and [these are the figures](runs-before-storage.md#several-cores-headroom-and-churn). The table above is of the earlier one, which also gave p99s of 1.1 ms for the main load
with `--threads 4 --cores 4` and no work, and 1.7 ms for 150,000 requests/s in `solo`.

On a machine with twice as many runnable threads as processors, these pass at `--inject all`:

- `tests/system/test_cores.py`. Whole images are compared at every checkpoint and through two failovers, under memcached on four cores, and under threads that race, map, unmap and protect. The authorizer goes through every fault of a
  replica. The planted bug `core_not_tracked` is caught.
- Once, by hand: a JVM with a thread pool on four cores, through checkpoints and two failovers. It saw four processors and chose G1.

Other system tests were run by hand with `--cores 3 --threads 4` forced on them:

| tests | outcome |
|---|---|
| of threads, Redis, failovers and switchovers | All passed. |
| random faults with a spare | It failed once on field 7, when the machine's clock stepped by 16 s. The same schedule then passed. |
| every fault in periodic mode | **It has not passed.** In each of four runs the machine's clock stepped by 16 to 24 s, and the wrong answers that the load listed were all in field 7. |
| of the warm spare | Three of four failed, because the spare never became warm. Races kept checkpoints coming, and each compared whole images for about 0.5 s. All four passed with less load and no busy cards. |

On one core, `guest_cost` gave 1.77 to 2.25 µs a request before (`639c803`) and 1.70 to 2.54 after (`6cc77c2`), in seven alternating runs on that machine. Pages changed for each request went
from 1.018 to 1.020. The main load was not compared.

The test of `mprotect` fails if the other cores are not stopped, or if they are not told of the change. [A review](a-review-of-several-cores.md) added more.

## Next

1. **Core 0** serves every call and all of TCP, and is the limit on the rate. The primary's main loop is close behind it.
2. **Each core maps each page for itself,** so a card's first use on each core costs a fault more. A resync protects the image once for each core, one after another.
3. **One core that Linux deschedules holds all the others up,** once 128 batches are open.

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Several cores

With `guest.cores = N`, up to 32, the server sees N processors, and N of its threads run at the same time. [A deploy](../docs/operating.md#deploying-a-new-build) changes N.
The promises are the same as on one core, since they rest only on comparing the twins' output. [The journal](a-process-for-each-core.md) has the design, and [performance](../docs/performance.md#where-it-falls-short) the figures.

**Use it for a server whose own code needs more than one core.** A thread reads, writes and reads the clock on its own core. TCP and other calls are served on a single core, where each call costs more.
So a server that spends its time in calls gains little, and may be slower than on one core.

- **It takes N + 1 of the machine's processors,** which nothing else should be using. The guest's cores poll for 3 ms before they sleep, unless `machine.spin_us` is 0 or the machine is short of processors, which is logged. A thread that Linux deschedules keeps answers waiting. Each core is a process, with 2 MiB of page tables for
  each GiB of the image. Killing any of them is the guest's crash, and stopping any stops the guest.
- **Threads race, and twins have different winners.** Whenever that shows in an answer, its connection waits for a checkpoint. A server with a few very busy keys has a checkpoint every `checkpoint.spacing_ms`, and under a heavy load [its twin rests](../docs/internals/checkpoints.md#a-storm-of-races).
- **Under load, twins' threads may read the clock a moment apart.** Answers that hold the time in seconds then cost up to a checkpoint a second. Answers that hold finer times will often differ.
- **A thread that computes for 20 ms keeps its core,** and answers no longer wait for it. It is stopped for each checkpoint, and shares its core when more threads are ready than there are cores.
- **`mprotect` interrupts the other threads,** which obey it before it returns. So do `munmap`, `MADV_DONTNEED`, mapping addresses that were used before, and using a file that is mapped.
- **Two things are refused, by name:** an affinity that leaves out any of the processors, and a second shared mapping of a file's bytes if either is writable.

### A guest on several cores

With `guest.cores` over 1, the guest forks a process for each [core](../src/guest/core/cores.h), and all map the one image. The first process, core 0, alone runs the runtime.

1. When a thread leaves the runtime, the [`Dispatcher`](../src/guest/threads/dispatcher.h) lends it to a core, with [leases](../src/guest/threads/lease.h) on the sockets that it is about to use.
   That core [serves its reads, writes, clocks and entropy](../src/guest/calls/local.h), and core 0 then does the same to the sockets. Any other use of a socket recalls its lease. Any other call, a fault or a signal brings the thread back to core 0.
   Where [`CallSites`](../src/guest/core/call_sites.h) has learnt that the next call follows within a microsecond, the thread stays.
2. Core 0 takes later batches whenever no call is waiting. It reports each as consumed when all the threads that it woke are waiting again, or have dealt with it and asked their epoll for more. Output says how many `batches_ahead` the guest was, so `Comparator` doesn't expect the twin's too soon.
   A thread whose backlog has held a batch up for 20 ms of processor time, or about 50 of real time while a twin runs, gives way at its next request, and goes on in the next batch. So it passes neither for stuck nor for a runaway.
3. No batch is taken after a cut, and threads that never wait are interrupted. Unless a twin runs, the others give way at their next request. So when the guest parks, every thread is suspended in the image, as on one core.
4. [`TrackedImage`](../src/io/dirty/tracked_image.h) has a `WriteLog` for each core, and each core protects its own pages.

| what a call touches | whose it is | where it lives |
|---|---|---|
| the clock, the key of entropy, the heap, the queues of threads, and what they wait for | the guest's | the image |
| its call stack, signals, effort and choice of entropy | the thread's | [`Thread`](../src/guest/threads/thread.h), in the image |
| descriptors, signal handlers, mappings, the working folder, `setrlimit` | the process's | [`Process`](../src/guest/core/process.h) and its `AddressSpace`, in the image |
| `running_thread`, and so whose choice of entropy counts | core 0's | the image, since a guest of one core parks inside a call |
| whether it is in the runtime, its notes of writes, its real timers | each core's | [`Machine`](../src/guest/core/machine.h), outside the image |
| the rings and the real descriptors | core 0's | its `Machine` |

### A storm of races

Twins' threads reach a busy lock in different orders, and each answer that differs waits for a checkpoint. Beyond about 4,000 a second, [`TwinsRest`](../src/protocol/flow/twins_rest.h) lets the backup's guest rest.

1. A `Cut` says so. The backup installs that checkpoint and leaves its guest parked, and the primary streams no more input.
2. The pair then works as in periodic mode, with a period of 2 ms or more, and with no compression. The checkpoints overlap, and the backup installs each in turn. Between cuts the guest runs for four times its last pause, up to 50 ms. The pair is protected, but has only that mode's guards against a server that hangs.
3. A later `Cut` wakes the twin: when the load has halved, for a deploy or a switchover, or after 2 s. If the storm goes on, the next rests last 16 s, and then 64. While the primary's guest is saturated or has a backlog, neither time nor load ends a rest, for up to 64 s.

The twin never rests on one core, with `service.both_hear`, with the input log, with a `timing.guest_timeout_ms` below the default, or for a minute after a thread has computed for 0.2 s on end, not counting pauses at cuts. [The journal](the-twin-rests-in-a-storm.md) has the figures.
