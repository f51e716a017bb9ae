# Bug 82: a server's own bug ends both twins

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
The tests' own server died of the RST, and so crashed for ever. Such a server is now given a FIN instead.
In periodic mode the first build went back and forth for ever: the backup took over, the crashed machine joined it again and forgot its suspects, and the client's repeat crashed the other. There a joiner now keeps them.
A client that dials again and repeats the request costs two more recoveries each time. After its third crash its address can open no connection for a minute, and each further one doubles that.

**Open:** the first case, a deadlock of both twins, and a crash that a checkpoint overtakes, as when a worker thread takes its time. That state stays on the disks, and is tried less and less often. Nothing yet starts the server anew on its files.

**Tests.** [test_crashes.py](../tests/system/test_crashes.py), of which the last is expected to fail.
