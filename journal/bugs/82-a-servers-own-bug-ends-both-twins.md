# Bug 82: a server's own bug ends both twins

**Later:** what is left of this is [a limit, and costs the server only what a restart does on Linux](../a-servers-own-bug-costs-no-more-than-on-linux.md).

[A later design](../a-crash-is-tried-by-splitting-its-input.md) has replaced the trial that is described here.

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

The disks have just such a state for the second case, so the service [comes back from one](../coming-back-from-a-disk.md). What is left is to tell the request from any other.

| | |
|---|---|
| Reset every connection that had input in flight | At the main load that is hundreds of clients that did nothing wrong. Not built. |
| Note those connections, and let their repeats in one at a time | Their timers have backed off by then, so the second crash could come seconds later, among other input. Not built. |
| **Keep that input, and give it again ahead of any other, one connection for each checkpoint** | Chosen: [CrashTrial](../../src/protocol/durable/crash_trial.h). It takes two recoveries, and a kill that doesn't recur resets nobody. |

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
2. A state serves unasked only if it follows from a run that produced all that has been released ([P1, P2 and P6](../../docs/promises.md)). An ACK counts, since its client then drops its copy of those bytes.
3. In such a run calls behave as on Linux: a timer fires, a thread that can run does, and `abort` ends the process.
4. A healthy server's output is held for a bounded time, and its connections are not reset (P3).

Call a state *doomed* if every run from it crashes or hangs, whatever input follows, resets included.

**Claim 1: once output has left that only doomed states account for, no design keeps that server going.** By 2 whichever state serves is one of those, and by 1 and 3 it then crashes or hangs. More replicas, older checkpoints and a log of input only offer states that 2 forbids or that are doomed too.

**Claim 2: no design can always keep such output back.** Take two servers that answer a request, and start a timer for an hour. When it fires, each runs one long computation, and aborts if the result is odd. They differ in a constant, so that one is doomed and the other healthy.
Make the computation longer than all that the machines can do within the bound of 4, so that running a copy ahead of the clock shows nothing. By 1 nothing else tells them apart. By 4 the healthy one's answer leaves, and so the other's does too.
The same holds with a deadlock in place of the abort, and with a bare ACK in place of the answer.

So for some servers the failure can't be avoided. The claims don't say that of each server: see the table below.

**Claim 3: no design undoes every deadlock of some threads.** Let a request wait on a condition, and let claim 2's timer signal it only if the result is even. For an hour the two servers differ in nothing that Abreast can see, and by 4 the healthy one's client is acknowledged and not reset. So is the other's, and claim 1 applies. One thread that waits for a mutex which it holds is no different, since programs do unlock those from another thread.

**Claim 4: whatever outlasts every crashing request is storage, if only in memory.** Any request may be fatal to each copy that runs it. So while one runs, some copy must not have run it, and by 2 that copy must account for all output so far. A lone replica has to answer too, so that copy can't be the partner's. A server need not be deterministic, so each answer must wait until that copy has its checkpoint, or a log that is known to repeat. That wait is just what `storage = "none"` turns off.

**Claim 5: a conviction takes two crashes.** Take a server that one request always crashes, and one that a rare race crashed once, in the same place and during the same request. Until that request is run again they look the same, and the second's client may not be reset.

**Claim 6: a bar can't spare all who share the culprit's address.** Behind one proxy, the culprit's next connection and a neighbour's differ only in their bytes, which by 1 mean nothing. The same bytes may be harmless in another state, and a culprit's may differ each time. So a rule that admits the neighbour admits the culprit, who then stops all clients as often as it likes.

**What is kept then.** With storage, nothing that clients were told is destroyed. The disks' state is replaced only by a later one of the same run, and a hung server stays in memory. Only [`abreast restart`](../a-restart-is-a-recovery-with-a-new-guest.md), or `guest.restart`, which is off by default, gives up the memory. It keeps the files.
A single server on Linux has no more than those files after the same bug. `storage = "none"` is the operator's choice to keep nothing beyond the two processes.

## Each way

The tests are in [test_crashes.py](../../tests/system/test_crashes.py), unless another file is named.

| way | today | shown by |
|---|---|---|
| A request closes a circle of mutexes | Undone. | `test_so_is_a_circle_of_mutexes_though_other_threads_have_timers` |
| A request makes the server end itself at one of Abreast's limits | Undone. | `test_a_request_that_ends_the_server_at_one_of_its_limits_is_undone` |
| A leak brings it to such a limit | Each request then crashes it. The state is kept. | [Bug 791](791-a-state-that-every-request-crashes-is-kept.md) |
| Any other deadlock of some threads | The state is kept, and those threads hang until a restart. | Claim 3. `test_and_a_wait_that_nothing_will_end_though_another_thread_has_a_timer` is expected to fail. |
| A crash after the next checkpoint | The state is kept, and tried less and less often. To hold all output longer would only move the line. | Claims 1 and 2. The last test is expected to fail. |
| Older checkpoints could be kept | None is. | By claim 1 none could serve unasked. A command to go back to one would be a new feature, beside `abreast save`. |
| No storage, as in a fleet or an older configuration | **The state is lost,** with the volumes' files. | Claim 4. Its test in [test_faults_silence.py](../../tests/system/test_faults_silence.py) is expected to fail. A pair can [turn storage on under load](../../tests/system/test_power_cuts.py). For a fleet it would be a new feature. |
| One request stops all clients for two returns | It still does. | Claim 5 needs the second crash. **It doesn't show that the others must wait for it.** The suspect could be tried on a third guest while they are served. That needs the memory of another image, and is untried. |
| An address gets three tries, and its bar hits all behind it | It still does, but their open connections go on. | Claim 6. `test_an_addresss_crashes_and_its_bar_follow_the_service_and_spare_its_open_connections` |

**A checkpoint in memory was tried for `storage = "none"`,** as a reviewer proposed. It needs no new code: it is the store, with `storage.folder` on a tmpfs. A request that crashed both servers then cost only its own connection.
But it is the wait of claim 4. With 100 connections and 2,000 requests a second on three crowded cores, in two runs each, taken in turn:

| | median | p99 | checkpoints in the run | memory for both stores |
|---|---|---|---|---|
| `none` | 0.6 and 0.6 ms | 6.6 and 7.2 ms | 1 | none |
| a store in memory | 2.7 and 2.1 ms | 19.0 and 10.0 ms | 2,469 and 3,027 | 40 and 43 MiB |

A store may grow to 3.25 times the image and 300 MiB more, which a machine that was sized for `none` doesn't have, nor a fleet's for each of its pairs. To turn it on unasked would run those machines out of memory, and so lose states with no bug of the server's. So `none` stays as it is.

[test_restart.py](../../tests/system/test_restart.py) shows that a state which hangs or crashes by itself is kept, and that a restart has every debit that SQLite confirmed.
