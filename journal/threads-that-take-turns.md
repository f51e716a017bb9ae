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

## In detail

These are the details that the manual leaves out, as they stood at `242f9f5a`.

### Threads

By default threads take turns on one core. Each runs until it waits, and then the one that has been ready longest does. So twins run them
in the same order, and races have the same winners. Priorities and policies are remembered, and have no effect. An affinity must include processor 0.
The runtime has a stack of its own for each thread, so coroutines may have tiny ones. As in Linux, a signal's handler needs about 5 KiB.

| a thread that | is |
|---|---|
| polls, yields or reads the clock in a loop | Put off until the next batch, after a fixed number of calls. Twins agree on which call. |
| computes or spins for 10 to 30 ms; about 100 ms if it is the only one | Preempted. Until it next waits it gets turns of 1 ms, after the others, so each answer can be that much later. Checkpoints go on, and carry its registers. Twins can't agree on where it stopped, so this usually costs a checkpoint. |

A lone thread is not preempted before it first waits, so a server may take its time to start.

### Long calls

Once the server has first waited, a long call does 512 KiB of its work in each batch, and other threads and checkpoints go on meanwhile. In periodic mode a long call writes 8 MiB for each checkpoint.

| a call is long if it | other threads |
|---|---|
| reads, writes or maps over 8 MiB of a file | Wait for a `read` or `write` only to write to that file, or to use a position in it |
| is an `mmap`, `mremap`, `munmap` or `madvise` of over 64 MiB of touched memory | Go on |
| lists a folder of over 16,384 names | Go on |

Some long calls must not be seen half done, so **all other threads wait for them,** which takes seconds on a GiB: `MAP_FIXED` over a mapping, unless the new one allows no access,
and `mprotect` or a further mapping of a file's shared, writable mapping.

### Hangs

A checkpoint would copy a hang over a sound twin. So the primary steps down if its server seems to have hung. If the backup can't take over, as while etcd is away, output waits until it can, or until the thread has gone on.

| on the primary alone, a thread | in lockstep | in periodic mode, where no twin runs |
|---|---|---|
| computes, spins or stays in its handler for a fault, for about 400 ms while a checkpoint is needed | It has hung. But a thread that begins just at a checkpoint is let through, if the twin has had as many such threads in the last second. | It has hung after 0.9 s, unless it goes on touching new pages, or the server had as many such threads at the last checkpoint. The new primary then lets such threads be, until a minute has passed without a new one. |
| waits for a mutex | It has hung. | Only a circle of threads that wait for each other's mutexes has hung. That holds in the new primary's first minute too. |
| waits for anything else, while its twin answers a client | All output waits for 300 ms, and then the backup takes over. | The hang goes unnoticed. |

In either mode, a server that nothing can wake is deadlocked: no thread waits in a poll, or for a socket or [anything else from outside](../docs/storage.md#a-crash-of-the-server), and no timer is set.

Twins drift apart where no client sees it. The twin is overwritten once 48 MiB differ or 1,024 connections have opened or ended, and after each computation of over 0.2 s, which puts its timers out of step.
That is put off while the twins' threads wait for different things, or have woken each other a different number of times, since one may have hung. Beyond 160 MiB the pair is then not `protected`.

These don't count as hangs:

- A computation that took the twin over 0.2 s, until the primary has taken as long again, or 10 s more, or until the twins' output differs.
- A computation that the primary begins before its twin, for twice as long as the twin's longest has taken. If an answer differs meanwhile, it must end within 300 ms.
- On one core in periodic mode, a helper thread that was woken from a mutex, has answered a client and now spins for its next job, as Redis's I/O threads do.
- A missing answer, if the server answers only from an event loop and hands no work to other threads.
- A missing answer on a connection that is backed up: the primary's TCP has bytes left to send there, or the send buffer is over two thirds full, and the server has polled it or had a write cut short.
- A missing answer, if the twins seem to race. The signs are that the backup has left a client waiting too; that it did so in the last five minutes, and the twins now differ in other ways as well;
  or that it did so in the last five minutes, and has taken over twice for a missing answer without five quiet minutes since.

### Signals

Masks are each thread's own. `kill`, `pthread_kill` and `sigqueue` work within the server, and so do `sigwait`, `sigsuspend`,
`signalfd`, `sigaltstack`, `SA_RESTART` and `EINTR`. `alarm`, `setitimer` and `timer_create` follow the agreed clock. A handler runs
when its thread next returns from a call, or has its turn back. It can catch a fault, and then jump away or repair it.

**A signal from outside never reaches the server,** since only one twin would get it, **and never ends a guest,** since the
sender may signal the other machine's guest too. The signal is dropped, and `abreast` logs its name and sender. That includes `SIGTERM`, `SIGHUP`,
`SIGSEGV` and the `SIGQUIT` of `jstack`. To have a server reload, use [`abreast signal`](../docs/operating.md#reloading).
Only `SIGKILL` and `SIGSTOP` can't be dropped. They count as the guest's crash and its hang.
