# Threads that take turns

**The problem.** Real threads keep their registers in the kernel, and race. Twins need threads whose whole state is in the
image, and that run in the same order. A prototype had shown that emulating `clone` and `futex` is enough, until something spins.

**What was chosen.** A thread runs until it waits, and the batch ends when none is ready. Three things keep that cheap.

- **A waiter names what it waits for,** in one table for futexes, files and signals. Before, a blocked call tried again at
  every batch. With a thread for each connection that would have dirtied every stack, every batch.
- **Batches are taken on a stack of their own,** by a plain call from whichever thread waited last. A server with one thread
  never switches, and TCP never runs on a small stack.
- **Handlers run, and threads are preempted, only on the way out of the runtime.** So it needs no locks, and a handler may
  jump away or cancel its thread.

`guest_cost` gave 2.70 to 2.85 µs a request before, and 1.69 to 2.76 after, in three runs each on a busy machine: no
difference that could be seen. Pages changed for each request went from 1.015 to 1.017.

memcached with four workers and 50 connections racing on 10,000 keys had no miscompare in 4 s at 220,000 requests/s, though
its CAS numbers come from one counter. With the order of threads and events shuffled (`--inject all`) it had 726 a second,
and served 143,000.

## Taking a turn away

| who notices that a thread has run too long | why not, or why |
|---|---|
| a periodic timer | The authorizer would take a hundred signals a second for nothing. |
| a second real thread in the guest | Protecting a page would then have to interrupt a second core. |
| the host | Every driver of a guest would have to, and the host can't tell a busy guest from one that isn't being run. |
| **a timer of processor time, wound up again every 10 ms of stamps** | Chosen. Under 10,000 requests/s, `perf` counted 0 signals and 978 calls to wind it in two guests in 5 s. |

Only the last was built. Twins can't agree on where a timer falls, so a preemption usually costs a checkpoint, and the
limit is generous: 10 to 30 ms, or about 100 ms for a lone thread. Counting instructions would be exact, but needs
hardware counters that most virtual machines lack.

A preempted thread can't be given that long in each batch, since batches come as fast as packets. It gets 1 ms, after the
others. With eight clients asking every millisecond:

| in the background | p50 ms | p99 ms | the spinners' speed, against bare | primary's pause in a checkpoint, ms |
|---|---|---|---|---|
| nothing | 0.24 | 0.80 | | 0.15 |
| one thread that spins | 1.10 | 2.30 | 94% | 1.6 |
| four | 1.12 | 2.35 | 93% | 1.6 |
| one that reads the clock in a loop | 26.1 | 27.4 | | 0.97 |
| the same, as it is now (on a busier machine) | 0.50 | 4.0 | | 0.26 |

**What was guessed wrongly.** The budget that ends a batch for a server that polls, 65,536 readings of the clock, seemed fine for
threads too. But each batch paid it in full, and batches queued behind one another. A thread that has used it up now gets 512 a
batch until it waits again. That is still the same in both twins.

## What went wrong

- `SO_LINGER` waits while its file is being released. A wait now holds its file open, so its end released the file again.
  The test of lingering caught that.
- glibc asks the kernel for the first thread's number before the runtime starts, and keeps it. Twins would differ, and
  `pthread_kill` would miss. The runtime overwrites it.
