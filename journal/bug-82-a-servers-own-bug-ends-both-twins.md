# Bug 82: a server's own bug ends both twins

[A later design](a-crash-is-tried-by-splitting-its-input.md) has replaced the trial that is described here.

Found by: outside testing.

**How it shows.** A request that crashes the server crashes it on both machines, and the state is lost. One that deadlocks it does so on both, and nobody is answered.

**Cause.** The twins are the same program with the same input. That is the method.

**At first no fix seemed to keep the promises.** To survive, a replica would need a state that has everything that clients were told, has not met the request, and never will.

- *The request was answered, and the crash comes later,* by a timer or from damage that it did. Then no such state exists. P1 demands that the survivor holds what that request did, and P2 that it goes on as a single server would, which is to crash.
- *The crash comes before any answer.* In periodic mode the backup has such a state, and takes over. In lockstep it could have one only by running each batch after the primary had survived it, and no longer beside it.
  But the request was never acknowledged, so its client sends it again, and the survivor crashes. To reset every connection with a request in flight would not help for long: a client dials again and repeats what was not answered,
  and Abreast, which doesn't read the protocol, can't tell that request from any other. The survivor has to serve within 2 s, backup or none. So it would have to checkpoint itself before every release, and go back after every crash.
  That is periodic checkpointing with resets for clients that did nothing wrong, and not the method that was asked for. It has not been built, and it would leave the first case as it is.

A connection is promised exactly what a single server would send, and a single server would have ended here too.

## With storage

The disks have just such a state for the second case, so the service [comes back from one](coming-back-from-a-disk.md). What is left is to tell the request from any other.

| | |
|---|---|
| Reset every connection that had input in flight | At the main load that is hundreds of clients that did nothing wrong. Not built. |
| Note those connections, and let their repeats in one at a time | Their timers have backed off by then, so the second crash could come seconds later, among other input. Not built. |
| **Keep that input, and give it again ahead of any other, one connection for each checkpoint** | Chosen: [CrashTrial](../src/protocol/replica/crash_trial.h). It takes two recoveries, and a kill that doesn't recur resets nobody. |

A checkpoint may fall while the server is dying, as while Redis writes its crash report. The disks leave out one at which a fault's handler is running, or the last listener has just been closed.
The tests' own server died of the RST, and so crashed for ever. Such a server was then given a FIN instead, but its client saw an orderly close, as if its request had been read. Now the RST follows that FIN in the same batch, and the FIN alone is the last resort.
In periodic mode the first build went back and forth for ever: the backup took over, the crashed machine joined it again and forgot its suspects, and the client's repeat crashed the other. There a joiner now keeps them.
A client that dials again and repeats the request costs two more recoveries each time. After its third crash its address can open no connection for a minute, and each further one doubles that.

**A deadlock of the whole server** is treated as a crash if it begins while there is input that the replica's disk doesn't have yet. The backup then ends its guest, and so does a primary whose disk counts, before that batch's output can leave. A later deadlock is kept, since going back would only repeat it.
The first build took any wait that no client can end for a deadlock, and reset a client whose request waited for a lock that a program held through the mount. So waits for a file's lock or for a signal don't count.
It also asked the backup whether its own disk counted. A backup's copy of the record can be too old to say so, and in 9 runs of 24 it took over with the deadlock.
A server whose threads all wait for something that only a signal's handler would do still looks deadlocked, and the client that brought it there is reset.

## What no design can close

**Assumptions.**

1. The server is any unmodified program. Abreast can run it, copy it and give it input. It can't edit its memory with understanding, and doesn't know what its bytes mean.
2. A state serves unasked only if it follows from a run that produced all that has been released ([P1, P2 and P6](../docs/promises.md)). An ACK counts, since its client then drops its copy of those bytes.
3. In such a run calls behave as on Linux: a timer fires, a thread that can run does, and `abort` ends the process.
4. A healthy server's output is held for a bounded time, and its connections are not reset (P3).

Call a state *doomed* if every run from it crashes or hangs, whatever input follows, resets included.

**Claim 1: once output has left that only doomed states account for, no design keeps that server going.** By 2 whichever state serves is one of those, and by 1 and 3 it then crashes or hangs. More replicas, older checkpoints and a log of input only offer states that 2 forbids or that are doomed too.

**Claim 2: no design can always keep such output back.** Take two servers that answer a request, and start a timer for an hour. When it fires, each runs one long computation, and aborts if the result is odd. They differ in a constant, so that one is doomed and the other healthy.
Make the computation longer than all that the machines can do within the bound of 4, so that running a copy ahead of the clock shows nothing. By 1 nothing else tells them apart. By 4 the healthy one's answer leaves, and so the other's does too.
The same holds with a deadlock in place of the abort, and with a bare ACK in place of the answer.

So for some servers the failure can't be avoided. The claims don't say that of each server: see the table below.

**What is kept then.** With storage, nothing that clients were told is destroyed. The disks' state is replaced only by a later one of the same run, and a hung server stays in memory. Only [`abreast restart`](a-restart-is-a-recovery-with-a-new-guest.md), or `guest.restart`, which is off by default, gives up the memory. It keeps the files.
A single server on Linux has no more than those files after the same bug. `storage = "none"` is the operator's choice to keep nothing beyond the two processes.

## What is not proved, and not built

| case | what could be done | what happens today |
|---|---|---|
| A request deadlocks some threads, while another has a timer or waits for clients, a file's lock or a signal | If they form a circle of mutexes, treat that as a crash too. | That is built, for circles of two threads or more. Otherwise the state is kept, and those threads hang until a restart. |
| A crash follows its request by less than the bound of 4, but after the next checkpoint | Hold all output for that long. Every answer would pay for it, and a slightly later crash would still get through. | The state is kept, and tried less and less often. |
| Only ACKs have left since the fatal request | Keep older checkpoints, and let an operator go back to one, with a reset of those connections. Assumption 2 forbids that only unasked. | The same. A backup from `abreast save` is the only older state. |
| Without storage, in lockstep, a request crashes both twins before its ACK leaves | Keep a third copy in memory, and make output wait for its checkpoints. That is storage with `storage.folder` in memory, at storage's cost in latency. | **The state is lost,** with the volumes' files. |

**Tests.** [test_crashes.py](../tests/system/test_crashes.py), of which the last is expected to fail: it is an instance of claim 1. [test_restart.py](../tests/system/test_restart.py) shows that a state which hangs or crashes by itself is kept, and that a restart has every debit that SQLite confirmed.
